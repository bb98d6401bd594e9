# One bad sector stops a disk whose guest commits

Date: 2027-01-08. Finding: review 1045. Status: fixed for whole blocks, and on file systems that share blocks.

A write that goes straight into the image fails alone if its sector is bad. A staged one has been acknowledged, so it is retried for 25 s while every other write fails, and the guests are then disconnected.
No flushed write is lost. That needs a log, and so a replica, a backup or `--log-commits`. [For an hour](log-1-a-lone-disks-log-was-on-by-default.md) it happened to any disk whose guest commits.

The copy now moves the block off the bad sector while it stays open, as recovery does in `tracking/refused_writes.rs`. It first checks that the drive takes a write elsewhere. The test is `a_whole_block_is_moved_off_a_bad_sector_while_its_copy_serves`.

Where blocks can be shared, as on XFS, the move is one step, so a write to a part of a block is moved too. The story shows that with `part xfs`.

Elsewhere such a write still takes the old way, and so it does if the rest of its block cannot be read. The block is a hole for a moment as it is moved, and a guest or a stream could read zeroes from its other part. Three tests of that way now write a part of a block instead of all of it.
Closing that gap takes a lock that every read and every search for holes passes. That was not tried, and the story with `part` is expected to fail.

The story is `volume/bad_sector_stops_a_disk_that_commits.py`.
