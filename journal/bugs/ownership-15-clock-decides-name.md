# The wall clock decided which of two disks kept a name

Date: 2027-01-05. Findings: ownership 15 and review 122. Status: fixed. Found by the review of 7da652d4.

## How it showed

A disk was deleted, the controller's clock was set back, and the name was used again. After a rollback of the controller's machine, the deleted disk kept the name.

## Cause

The disk with the higher id counts as the newer, and an id began with the time of its creation.

## Fix

A new disk's id is higher than that of every disk that the registry has or remembers, so ids follow the order of creation whatever the clock does.

Letting a disk with a proof always win would be wrong. A disk that was made after a restore is newer than a namesake which that restore has forgotten. Between those
two the clock still decides, because the registry that made the second had no knowledge of the first. That case is open: if the clock has also gone back
to before the forgotten disk's creation, that disk takes its name back when its host returns.

## Test

`clocks::a_disk_has_a_higher_id_than_its_deleted_namesake_although_the_clock_was_set_back`.

## Cost

After the clock has gone back, a new disk's first scrub may come earlier or later than it would have.

## Attempts to break it

The open case has been reproduced, and is the expected failure `lab/defects/hosts/clock_gives_a_name_back_to_a_forgotten_disk.py`. The first story, `clock_decides_which_disk_keeps_its_name.py`, passes.
To tell the two apart without a clock, both the record and the copy's proof would have to say in which generation the disk was made. Generations begin at the clock's time too, so they need the same care as the ids.

## The second fix

A record now says in which generation its disk was created, from version 9 on, and an owner notes the first generation that it has seen. A forgotten disk does not take the name of one that was created in the present generation, because
disks are forgotten only between generations. Nor does it take the name of one from a later generation than its own copy has seen. The test is `a_forgotten_disk_does_not_take_the_name_of_one_that_was_created_since` in
`crates/controller/tests/api/reminders.rs`, which failed with the fix switched off. `clock_gives_a_name_back_to_a_forgotten_disk.py` passes. The cost is one field in the record.

What remains is review 122. A restored registry numbers its next generation above every one that a running agent remembers. If none remembers the forgotten disk's, and the clock has gone back, the new disk's generation gets a lower number. After one more cold
start, the registry and the copy hold exactly what they would if the new disk had come first, and had been deleted in the history that was lost. Making both disks wait would stop the newer disk after every ordinary restore of that kind.

## The third fix: no clock chooses

This is from 2027-01-08. The last sentence above was wrong, because after an ordinary restore the deleted disk has no copy left, and that can be seen.

The ids and the generations now only suggest which disk is the newer. That one gets the name only if the other is gone: a host can prove its deletion, or its hosts have reported no copy that could serve.
A disk that was made in the present generation keeps its name too, which needs no clock. Otherwise both are listed as `NAME.ID`, `disk_waiting` fires for each, and `disk restore-name` gives the name to one.
The roll call gives the hosts 5 s to show that one is gone, and serves neither meanwhile. The rules are in `roll_call/names.rs`.

| option | verdict |
| --- | --- |
| Whichever disk has a live owner wins, with no comparison | A new disk whose host was wiped would silently be replaced by the forgotten one. So the comparison stays, as a further reason to refuse. |
| One disk keeps the name, with a flag that refuses connections | The flag is a new field, which waits for the cluster's version. Every agent would have to check it, because an owner opens its own disk without a controller. |
| **Neither has the name** | Chosen. A dispute is two spare names and no plain one, so nothing new is stored, and agents of version 9 obey it. |

The tests are `a_name_that_two_live_disks_claim_opens_neither_until_an_operator_chooses` and `a_disk_that_is_gone_gives_up_its_name_without_an_operator` in `crates/controller/tests/api/reminders.rs`.

One test played the old rule, and was divided:

| old check | new checks |
| --- | --- |
| `a_forgotten_disk_does_not_take_the_name_of_one_that_was_created_since`: after a further cold start, `db` is the new disk | Without that cold start, the same test makes the same check. With it, the first test above checks that `db` opens neither, that both serve, that no third can be made, and that `db` is the new disk after the command. |

The story `clock_decides_which_disk_keeps_its_name.py` is unchanged, and now also ends in a dispute.

The cost is that a serving disk loses its name until an operator acts, if a forgotten namesake returns after a second cold start. A client that reconnects by that name is refused meanwhile.
By reading, an open socket keeps its old path through a rename, while its agent reports the new one.
With no registry left there are no proofs, and a disk that has been settled before its namesake is reported simply keeps the name.

## The sockets stayed behind (review 901)

A tester attached both disks of a dispute to one host, and gave the name to the one that had not had it. `disk attach db` then printed `db.sock`, on which the other disk still listened, and a new guest read that disk.
The agent kept each socket at the path of the name that its disk had had, but reported the path of the present name.

Reporting the true path would have been wrong too, because the agent's next run listens by the present names. So the agent now closes a renamed disk's listeners and opens new ones. Open connections stay.
The test is `registries::a_name_that_is_given_back_takes_its_sockets_along` in `lab/acceptance`.
