# A trim on a full XFS gives a thick disk's space away

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

A thin neighbour took some of the blocks during each trim, and the thick disk's guest then got ENOSPC.

## Cause

XFS zeroes a range by freeing it and allocating it anew.

## Fix

While the drive has less than 64 MiB free, a thick image's data is overwritten with zeroes. A program that takes more than that during the one call can still get the blocks. The agent's own large allocations leave their headroom.

## Test

`a_thick_image_on_a_full_xfs_keeps_the_very_blocks_that_are_trimmed` in `crates/volume/tests/full_file_systems.rs`.

## Cost

On a nearly full drive, a trim of a thick disk takes as long as a write.
