# A rollout with `--return` waited for ever to put a standby on its owner's host

Date: 2027-01-08. Finding: review 1300. Status: fixed. Found by [torture's rollouts](../torture-rollouts.md), in the fifth short run with operators that were five times as busy.

A rollout notes a disk's home when it first moves it, and a standby's when it first sees one. A standby that was added or replaced while its disk was away could be on that disk's home by then.
The disk was handed over to it, and the rollout then waited to send the standby to the same host. It said that this was "down, cordoned or full".

Such a standby now has no home, and stays wherever it comes to be.

The test is `a_small_rollout_completes_from_wherever_operators_have_left_its_disks`. It draws any places, homes and stages for the torture rig's four hosts. 400,000 such fleets showed no other that cannot complete.
