# A guest that a failed migration had left paused was never resumed

Date: 2027-01-05. Finding: libvirt 23. Status: fixed. Found by the review of 7da652d4.

## How it showed

The destination died in the last step of a migration, and the source's libvirtd restarted. The guest stayed `paused (migrating)`, and every retry was refused.

## Cause

libvirt leaves that decision to its caller, and no task took it.

## Fix

A verdict that keeps a paused or silent source also gives it the task `Settle`, in the transaction that detaches the destination. The task resumes the guest if libvirt's reason for the pause is the migration.

## Test

`machines::faults::a_guest_that_a_failed_migration_has_left_paused_is_resumed` in `lab/acceptance`.

## Cost

The orders gain the task `Settle`, and the machine's entry `settling`.

## Attempts to break it

Its scenario passed again with the other fixes to libvirt in place, and reading the code found no way round the fix.
