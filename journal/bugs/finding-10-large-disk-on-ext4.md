# A disk of more than 16 TiB was placed on ext4

Date: 2027-01-08. Finding: finding 10. Status: fixed.

## How it showed

`disk create --size 20T` failed although two hosts had XFS, and the standby of such a disk went to a host on which it could never be seeded.

## Cause

Placement counted the data that a disk holds, and a thin disk holds none. Nothing knew how large a file each drive allows.

## Fix

The agent finds that size when it opens a drive, and reports it. The rule of placement refuses a host whose largest file is too small, and the agent prefers a drive whose is not.
The size is found by seeking in an unnamed file, which Linux refuses beyond the limit. A table of file systems would have been wrong for ext4 with small blocks, and a trial with `ftruncate` writes to the journal.

## Test

`lab/defects/drives/large_disk_is_placed_on_ext4.py`, and `labels_and_the_largest_file_bind_every_seat` in the controller.

## Cost

63 system calls for each drive at the agent's start. A file system without `O_TMPFILE` reports no limit, as before.
