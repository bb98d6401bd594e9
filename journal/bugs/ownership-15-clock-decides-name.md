# The wall clock decided which of two disks kept a name

Date: 2027-01-05. Finding: ownership 15. Status: fixed, but for review 122. Found by the review of 7da652d4.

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

The open case has been reproduced, and is the expected failure `lab/defects/ownership/clock_gives_a_name_back_to_a_forgotten_disk.py`. The first story, `clock_decides_which_disk_keeps_its_name.py`, passes.
To tell the two apart without a clock, both the record and the copy's proof would have to say in which generation the disk was made. Generations begin at the clock's time too, so they need the same care as the ids.

## The second fix

A record now says in which generation its disk was created, from version 9 on, and an owner notes the first generation that it has seen. A forgotten disk does not take the name of one that was created in the present generation, because
disks are forgotten only between generations. Nor does it take the name of one from a later generation than its own copy has seen. The test is `a_forgotten_disk_does_not_take_the_name_of_one_that_was_created_since` in
`crates/controller/tests/api/reminders.rs`, which failed with the fix switched off. `clock_gives_a_name_back_to_a_forgotten_disk.py` passes. The cost is one field in the record.

What remains is review 122. A restored registry numbers its next generation above every one that a running agent remembers. If none remembers the forgotten disk's, and the clock has gone back, the new disk's generation gets a lower number. After one more cold
start, the registry and the copy hold exactly what they would if the new disk had come first, and had been deleted in the history that was lost. Making both disks wait would stop the newer disk after every ordinary restore of that kind.
