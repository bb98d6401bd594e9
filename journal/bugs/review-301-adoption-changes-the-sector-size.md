# An adoption gave a guest another sector size at its next boot

Date: 2027-01-06. Finding: review 301. Status: fixed.
Found by reading, in the review of 7da652d4, and reproduced in session 3.

## How it showed

`vm adopt` refused a disk with `<blockio logical_block_size='4096'/>`, and advised removing that from the stored definition. It then exited 0. The next boot would get sectors of 512 bytes,
and a partition table counts in sectors.

## Cause

Only the stored definition was checked for settings that vhost-user cannot keep.

## Fix

A disk is refused if the running domain gives it logical sectors of another size than 512 bytes. The error says to keep the setting, and to copy the data from inside the guest.

## Test

`a_disk_whose_guest_sees_larger_sectors_is_refused_whatever_is_stored` in `crates/libvirt`, which was seen to fail without the fix.

## Cost

Such a disk cannot be adopted, even if its file system has no partition table and would not have minded. Its VM can be restarted without the setting first, which shows whether it does.
