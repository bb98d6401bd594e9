# The guard held a member of etcd back although it could start

Date: 2027-01-08. Findings: reviews 902 and 903. Status: fixed. Found by a tester of [the guard](review-740-etcd-snapshot-overwrites-a-commit.md).

## How it showed

One machine was dead, and the member on another was down for 200 s. When that was started again, it had no quorum after 30 s (P78). After a pause of a second it had one in 13.6 s.

With two machines dead, the last member was started with `--force-new-cluster`. It was held back for good, because the guard knew only the variable, and only its value `true`.

## Cause of the first

The running member must stop before the other may start. Its wait before a stop doubled each time, and it cannot tell a member that is held back from one that is stopped. So after an hour of that, it made way about once an hour.

| option | verdict |
| --- | --- |
| Cap the wait | A member whose log takes longer than the cap to read would be killed for ever. |
| Have a guard that waits announce itself | It needs a port or a protocol. |
| **Double the wait only if a quorum could form without a stop** | Chosen. etcd listens before it reads its log, so a slow member shows as an open port. With too few of those, a stop interrupts nothing. |

The wait also still doubles if enough members are down to release each other, as between `init` and the first `join`. The cost is that a lone member restarts about every ten seconds while one other is dead and the third is stopped.

## Tests

`patience_grows_only_while_a_quorum_could_form_without_a_stop` in `etcd/guard.rs`, and `a_new_cluster_is_forced_in_every_way_that_etcd_knows` in `setup/etcd_guard.rs`.

## What was tried in vain

- etcd 3.4 was filled past its quota, in the guess that it would then refuse the guard's transaction. It accepts that.
- Random sets of three or five members lost their power, and came back up to 6 s apart, with up to a minority left dead. In 44 rounds before the fix, every live member served within 14.5 s of the last start.
- A leader that is stopped just after another member's machine has died can hang in its own shutdown for over a minute. The guard waits for it, and systemd ends both.

## By the way

`init` and `join` ignored `--uplink` if the settings had the old rate as `--uplink=RATE`. That was found by reading, and its test is `a_flag_is_replaced_however_it_was_written`.

## A second reading of the changed tests

| changed check | verdict |
| --- | --- |
| The story of review 740 with `guarded` | Its verdict is the same as without the guard. The longer wait and the refused connections only let it reach the moment, and it cannot be set up if no leader follows. |
| The division of `a_forgotten_disk_does_not_take_the_name_of_one_that_was_created_since` | As strict. The case with the cold start still checks that the forgotten disk never has the name, and checks more. No real agent had a socket in it, which hid review 901. |
| The story of controller 11 | Stricter, since the alert must now outlast the failover. |
