# Moving a VM that is shut off fences a running VM, if one of that VM's disks is to pass to the first

Date: 2027-01-06. Finding: review 580. Status: fixed. Found by a tester of the fix of [review 483](libvirt-483-migration-fences-promised-disk.md), in session 3.

## How it showed

A disk was taken out of one stored definition and put into another. The second VM was shut off, and `vm move` of it exited 0. The first VM, which still ran on that disk, got I/O errors.

## Cause

A migration takes the disks that the destination's hook has seen. For a domain that is shut off, those are the disks of its stored definition. Nothing checked whether another guest was using them.

## Fix

The hook refuses the migration of a domain that is shut off while a guest on its source uses one of its disks.

## Test

`namesakes::a_machine_that_is_shut_off_does_not_take_a_disk_from_another_guest` in the controller's API tests, which was seen to fail without the fix.

## Cost

Such a move fails, and an evacuation goes on trying, until the other guest has stopped. libvirt sometimes reports a closed connection in place of the hook's reason, which is then only in its log. The check goes by the source's latest report, so it misses a domain that was shut off within the last second or so.
