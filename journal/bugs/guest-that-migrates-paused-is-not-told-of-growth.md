# Under QEMU 7.2, a guest that migrates while paused is not told that its disk has grown

Date: 2027-01-09. Found by independent testing of the exports. Status: fixed.

## How it showed

A VM was paused, its disk grew, and it was migrated and resumed. It kept the old size.

## Cause

The new QEMU has read the new size as it started, and version 7.2 interrupts its guest only if its own copy changes.

## Fix

A growth notes the size from before in the disk's record, and the holder's host clears that note once its running guest has been told. While the note stands, a hypervisor that expects a guest is given that size until its device starts. The true size is then a change.

Stating a wrong size to every such hypervisor was rejected, because a guest could see a size that its disk never had.

## Cost

A record has one more field, and each growth of a disk on vhost-user changes the record once more.

## Tests

The story `guest_that_migrates_paused_is_not_told_of_growth.py`.
