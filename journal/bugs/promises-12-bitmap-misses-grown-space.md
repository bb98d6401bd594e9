# A backup's bitmap left out the start of the grown space

Date: 2027-01-05. Finding: promises 12. Status: fixed.

## How it showed

A disk whose size was not a multiple of 4 KiB was grown between two backups. Up to 3,584 of the new bytes were not marked.
Found by the review of 7da652d4.

## Cause

A change record counts the blocks past its old end as changed, and the block that held that end is not among them.

## Fix

Before it stores the new size, `Volume::grow` durably adds a partial last block to every backlog of an owner, and to every change record of a standby.

## Test

`all_the_space_by_which_a_disk_has_grown_counts_as_changed` in `crates/volume/tests/backups.rs` failed without the fix. It also reopens the copy. `bitmap_misses_grown_space.py` passes.

## Cost

One more sync when such a disk grows, and one block is sent to each replica again. The logs use entries that they had already.
