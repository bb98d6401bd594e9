# A second boot lost the record of its reads by migrating

Date: 2027-01-06. Finding: review 260. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

A second boot read a block and was migrated. The real VM then overwrote that block and was shut down. The second boot's first write took the disk.

## Cause

Its read was recorded on its old attachment, and its origin was checked only as it arrived. The new attachment had read nothing, so the real VM's write did not mark it.

## Fix

A vhost-user guest that arrives on a new attachment brings a cache along, so the agent now reads on its behalf as its queues start (`Session::bind`). The usual rules for a guest that has read then apply.
If the guest is idle, the connection for that read is closed again. At first it was kept, and a test showed that an evacuated host was then not at once safe to power off.

A guest that arrives paused is checked when it is resumed. By then its old attachment is marked, unless it has ended. So an attachment that has read does not enter the lineage if it ends while an older one is live.

## Test

`an_idle_guest_counts_as_having_read_once_it_has_arrived` in `vhost`, and `a_guest_that_has_read_cannot_come_from_a_host_that_was_detached_before_the_writers` in `ownership`. Both failed without the fix.

## Cost

Each migration on vhost-user makes one more read and commit, as a guest that read always did. While no controller is up, a VM that has just arrived cannot be paused.

A VM gets errors if it has migrated twice without writing, has not run since, and its second host is detached before its first.

Both faults have since been mended, as [review 363](review-363-idle-vm-cannot-be-paused.md) and [review 361](review-361-detach-bars-an-idle-vm.md).
