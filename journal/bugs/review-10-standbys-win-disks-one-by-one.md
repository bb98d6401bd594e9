# A dead host's VM was split if one standby's host died before it had won its disk

Date: 2027-01-05. Finding: review 10. Status: fixed for a dead host, as review 110, and in session 4 for a host that is alive.
Found by the fixer of controller 10, in session 1.

## How it showed

The leader released both promotions, and one standby's host died. A second later the other standby won its disk.

## Cause

Each standby won its disk in a transaction of its own.

## Fix

The leader collects the requests of a group's standbys, and grants them in one transaction. Other controllers forward such a request to it.
A request that is still alone after 0.6 s is answered as unavailable, and counts for 3 s. To its agent that is a slow request whose answer was lost, which the protocol allows already.
If a promotion ends before any disk has changed hands, the others are aborted.

The commits of the handoffs from an owner that is alive are collected in the same way. That was first thought impossible, because a source takes its disk back after 2.2 s, and a host makes only four handoffs at a time.
But a turn passes on after 0.1 s, and a handoff that was taken back is tried again. A VM of 20 disks failed over in 1.3 s, with and without the change. When one standby's requests were held back for 5 s and for 15 s, the failover ended within half a second of their release.

## Test

`the_standbys_of_a_vm_win_their_disks_in_one_transaction` in `controller/tests/api/whole_vms.rs`. It failed without the fix. `a_failover_of_a_live_host_commits_its_handoffs_in_one_transaction` is the same for handoffs.

## Cost

The last step of such a failover needs the leader, as the earlier ones do. A standby that dies just after it has asked gets its disk with the others. If one never asks, the guest is fenced and no disk is promoted.
While a live host's failover waits for one standby, the VM's other disks are paused by handoffs that cannot commit. That matters only to a guest on another host, which is not fenced.
