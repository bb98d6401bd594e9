# Moving a VM fences another running VM, if one of that VM's disks is to pass to the first at their next boots

Date: 2027-01-06. Finding: review 483. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

A disk was taken out of one stored definition and put into another. `vm move` of the second VM exited 0, and the first got I/O errors.

## Cause

The fix of libvirt 13 spares a disk that the migrated machine is known not to use, but it went by the stored definition as well as by the running domain.

## Fix

During a migration, the machine uses only the disks that the destination's hook has seen.

## Test

`namesakes::a_migration_does_not_fence_the_guest_of_a_disk_that_only_the_stored_definition_has` in the controller's API tests.

## Cost

None. The disk still gets the second VM's label early, so the first VM's migration is refused until `disk set --vm` has put that right, and the stored definitions agree.
