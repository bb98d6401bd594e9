# A forced start reused epochs while the clock was behind

Date: 2027-01-08. Status: fixed. Found by torture, with `--mix rollbacks` and seed 3549333092.

A forced start under a registry in doubt raises the disk's epoch to the number of the generation, which is the time in milliseconds. One disk had been started so, and had changed hands a few times since.
Then the machine with its owner and the embedded registry was emptied, while the controller's clock was behind the earlier generation. The new generation was only one above the last, and so seven below the disk's epoch.
The record had been made from reports and was at epoch 1, and the chosen standby had won no epoch of its own.

So the disk was started at an epoch that it had had before. Its own position then showed it to be behind, and it took three more forced starts to get past that. The checker also reported a second writer and a lost write.
Both came from its taking two owners' epochs for one: with the later epochs renumbered, the same history passes.

| option | verdict |
| --- | --- |
| Raise generations in large steps | That only moves the limit, and hosts' claims of generations are bounded by the clock. |
| Pass only the chosen copy's epoch | An operator may choose an older copy. |
| **Pass the epoch of every copy that has answered** | Chosen. An epoch that is far beyond the generation is ignored, so a host that lies cannot use up the numbers. |

The test is `a_forced_start_reuses_no_epoch_that_is_ahead_of_the_generation`.

## A copy on a silent host

Such a copy's epoch is known only by the clock, so a forced start can still get the same one or a lower one. `ownership/forced_start_under_a_slow_clock.py` shows both.
That alone did no harm. The record names the owner by its copy's id, and the other copy was kept when it returned, even during a restart of the registry.

It did once the registry was lost a third time. The roll call then chose the higher epoch, and served old data. Now, if two live owners answer and one has skipped the other's forced start without knowing of it, the disk waits for an operator.
That costs a wait even if the clocks were right. If the older owner serves before the other's host has been heard, it still keeps the disk, which is why every agent must be started before an empty registry.
The test is `a_lost_registry_does_not_order_two_forced_starts_by_their_clocks`.

## The older owner alone

That last case was filed as a limit, and a second reader found the argument wanting. It shows that ash cannot know of the later start, but grants that the cluster could ask the operator, which is safe.
Nor need every lost registry do so. Ash knows that it was itself forced to start past a replica that it has not heard from since. The story shows the old data with `alone`, and that needs no slow clock.

Since 2027-01-10 every such owner waits for an operator once the registry is lost, whoever else answers. That replaces the comparison of two histories. A failover and a waiver leave the same note as a forced start, and
they allow the same history, since the copy that was passed over can be forced later. So those disks wait too. A guest whose owner has kept running is not disturbed.
`the_copy_of_a_second_winner_is_kept_whatever_its_epoch` lost its registry after a forced start. It now demands that wait, and that the alert names the right copy.

## Ending that wait

`failovers/disk_that_was_failed_over_waits_after_a_lost_registry.py` shows a wait that nothing calls for, and is open. Three ways were weighed, and none was built.

| option | verdict |
| --- | --- |
| End it if the copy that was passed over answers as stale | This is the one to try first. The note names no copy, so that one must be told by its epoch, and every replica that it has noted must be ruled out too. The wait returns once the kept copy has been discarded. |
| Drop the note once that copy has been released | The same note has a copy kept that comes back with a rolled-back host. That would trade a wait for a loss. |
| Have the owner store that each copy which it passed over has been released | It needs a new file, a field of the reports, and a step in the model of roll calls. A start under a registry in doubt passes over unknown copies, and would still wait. |
