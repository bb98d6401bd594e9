# Memory that is saved just after an offline migration is refused

Date: 2027-01-06. Finding: review 783. Status: partly fixed. Found by a tester of the fixes of review 645 to 650, in session 4.

## How it showed

A VM was moved with `virsh migrate --offline`, started paused, and saved, all before the verdict on the migration. Its restore was refused, because the disk had not stayed attached. The VM boots once that memory is discarded.
This is the rest of [review 647](review-647-start-after-an-offline-migration.md).

## Cause

The hypervisor had ended before the destination's service looked at it, so the verdict did not know of the boot. The notes of how the guest found its disks still name the old host.

## Fix

Memory now names its runs, and [an early save is stamped afterwards](review-783-save-just-after-a-boot.md).
