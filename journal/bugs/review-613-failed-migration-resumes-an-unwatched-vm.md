# A failed migration resumes a VM that was restored paused, if nobody watched it

Date: 2027-01-06. Finding: review 613. Status: fixed. Found by a tester of the fix of review 543, in session 3.

## How it showed

As in [review 543](review-543-failed-move-resumes-a-paused-vm.md), but the migration is a plain `virsh migrate`, and the source's libvirt service is down when it begins. The VM runs once that service is back.

## Cause

`new_migration` took the guest's state from the service's report, and counted a guest of unknown state as not paused.

## Fix

The machine's entry notes whether the guest was paused at the last report, and the hook notes each restore there too. A migration that begins while the service is silent goes by that note.
A guest that an operator pauses unseen needs none, because libvirt gives it another reason than a migration's.

## Test

`machines::arrivals::a_restored_guest_stays_paused_after_a_failed_migration_that_nobody_watched` in the acceptance tests, which failed without the fix.

## Cost

The entry has one more field, and is written whenever a guest is paused or resumed. A guest that was resumed or restored while the service was down, and that a failed migration then leaves stopped, stays so until `virsh resume`.
`vm show` has it as paused.
