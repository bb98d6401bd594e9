# A failed migration resumed a VM that had been restored paused

Date: 2027-01-06. Finding: review 543. Status: fixed. Found by a tester of the fix of review 410, in session 3.

## How it showed

A VM was paused, saved and restored. The destination refused its migration, and the VM then ran.

## Cause

A guest that a failed migration has left stopped is resumed, and is known by libvirt's reason, `paused (migrating)`. libvirt gives a guest that was restored paused the same reason.

## Fix

The registry notes whether the guest was paused when the migration began. If it was, a failure does not resume it.

## Test

`a_restored_guest_that_is_paused_stays_so_after_a_failed_migration` in `machines/arrivals.rs`. It failed without the fix.

`a_guest_that_a_failed_migration_has_left_paused_is_resumed` stopped its guest before the migration, which is this very case. It now stops it during the migration, as libvirt does.

## Cost

A migration's entry has one more field. A guest stays paused if it was resumed during the migration, or within a second before a plain `virsh migrate`, and the failure then leaves it stopped.
