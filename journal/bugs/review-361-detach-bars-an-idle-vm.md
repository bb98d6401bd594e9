# Detaching its old host bars a VM that has migrated twice without writing

Date: 2027-01-06. Finding: review 361. Status: fixed. Found by a tester of the fix of review 260, in session 2.

## How it showed

An abandoned migration had left a host attached. The VM migrated twice without using its disk, and each old host was detached at once. It got errors when it was resumed. So did a VM that was never paused, if the owner's agent restarted as it arrived. The fix of review 260 has caused this.

## Cause

An arrival now counts as a read, and `Lineage::follow` leaves out an attachment that has read if it ends while an older one is live. That holds even if nothing was ever written through the older one.

## Fix

The lineage keeps a detached attachment for as long as no older one can write without the registry hearing of it (`unwatched_writer` in `ownership/lineage.rs`). An older newcomer must take the disk over
first, and the writer must first mark any newcomer that has read. Either step drops the attachment.

That leaves the case in which the writer is still attached and no newcomer has read. If no older attachment has a guest and the newest has a hypervisor, the detach also records that the newest has read
(`note_passage` in `decide/second_boots.rs`). Hosts now report which sockets have a hypervisor, so guests on NBD are not affected.

## Test

`a_guest_may_come_from_a_detached_host_until_an_older_attachment_writes` in `ownership`, and `a_vm_that_has_passed_through_a_host_can_go_on_after_that_is_detached` in the controller's API tests.

## Cost

A report has one more field. The paused VM is still barred if the writer's host has a guest, or had one when it last reported. That guest may be the real VM, as in review 260.
