# An unfinished failover blocked the next one

**Found by** independent testing of failovers.

**How it showed.** A failover waited for a disk on a second dead host. When the VM's host died again, the VM was passed over, and its guest was not fenced.

**Cause.** A group that had promoted and fenced stayed active until all its old disks were served, and a new order left every active group's disks alone.

**Fix.** `is_taken` decides for both orders and automatic failovers. A group that only waits gives way once the VM has a disk or an attachment on the host again. Nor does a group wait for a disk that has left its VM.

**Test.** `a_failover_that_only_waits_keeps_no_vm_from_the_next`, and the story `failovers/old_failover_blocks_the_next_one.py`.

**Cost.** A failover that only waits is given up for the new one.
