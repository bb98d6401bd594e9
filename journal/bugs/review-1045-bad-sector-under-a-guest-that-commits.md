# One bad sector stops a disk whose guest commits

Date: 2027-01-08. Finding: review 1045. Status: fixed.

A write that goes straight into the image fails alone if its sector is bad. A staged one has been acknowledged, so it is retried for 25 s while every other write fails, and the guests are then disconnected.
No flushed write is lost. That needs a log, and so a replica, a backup or `--log-commits`. [For an hour](log-1-a-lone-disks-log-was-on-by-default.md) it happened to any disk whose guest commits.

The copy now moves the block off the bad sector while it stays open, as recovery does in `tracking/refused_writes.rs`. It first checks that the drive takes a write elsewhere. The test is `a_whole_block_is_moved_off_a_bad_sector_while_its_copy_serves`.

Where blocks can be shared, as on XFS, the move is one step, so a write to a part of a block is moved too. The story shows that with `part xfs`.

Elsewhere the block is a hole for a moment as it is moved, so at first a write to a part of it still took the old way. Since 2027-01-10 the image gives its readers that block from memory meanwhile (`image/moving_block.rs`).
A lock that every read passes would have cost each of them, and would have shown the hole if the write then failed. A reader instead compares a counter before and after, and reads again if that has changed. That was not timed.
The test is `no_reader_sees_a_hole_while_a_partly_written_block_is_moved`, and the story shows it with `part`.

A thick image had a second case. It zeroed the block in place of freeing it, and so kept the bad sector.

The test of the old way, `a_write_that_a_bad_sector_keeps_refusing_is_given_up_and_the_rest_is_served`, now has a drive that takes no write to a new block either.

The story is `damage/bad_sector_stops_a_disk_that_commits.py`.
