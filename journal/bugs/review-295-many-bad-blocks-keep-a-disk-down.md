# Forty bad blocks on XFS still kept a disk down

Date: 2027-01-06. Finding: review 295. Status: fixed.

Found by a tester of the fixes for bad sectors, in session 2.

## How it showed

Forty adjacent blocks of an image refused a write that the commit log had, and the disk was still down after 150 s (`lab/defects/damage/bad_sectors_are_given_out_again.py 40`). No data was lost.

## Cause

Each bad block that leaves the image is given to a new small file, which is then set aside. Only 16 such files were kept, so the next one freed a bad block again.

## Fix

Up to 512 small files are set aside, and logs still use only 16 names. A trial block that is refused is followed by another at once, and not at the next recovery.

## Test

`a_flushed_write_is_moved_off_forty_bad_blocks_on_xfs` in `lab/acceptance/tests/acceptance/failing_devices.rs`. It failed without the fix.

## Cost

A copy on a failing drive may keep 4 MiB more until it is deleted.
