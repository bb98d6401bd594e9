# A host that had run out of inodes could not be evacuated, and had no alert

Date: 2027-01-05. Finding: volume 12. Status: fixed.

## How it showed

A move from such a host stayed `copying` with `ENOSPC`, and no alert fired.
Found by the review of 7da652d4.

## Cause

A move makes its logs and notes as it begins, and the reserve held only blocks. The alerts looked only at free blocks.

## Fix

The reserve also keeps empty files in `reserve.d`: 16, and 8 more for each disk that the host owns, up to 256 (`volume/storage/local/spares.rs`). An operation that may
spend the reserve removes one when no inode is left. A file system with fewer than 32 free inodes is reported as having no free space, which raises `host_full`
and keeps new copies away from it.

## Test

`tracking_starts_on_a_file_system_that_is_out_of_inodes` in `crates/volume/tests/full_file_systems.rs` and
`full_hosts::a_host_without_free_inodes_raises_an_alert_and_its_disk_can_leave` both failed without the fix. `host_without_inodes_cannot_be_evacuated.py` passes.

## Cost

Up to 256 inodes on each drive. `host list` shows no free space for a host that lacks only inodes.
