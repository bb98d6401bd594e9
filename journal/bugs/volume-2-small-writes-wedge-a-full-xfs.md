# A guest that filled an XFS with small writes wedged its tracked disk

Date: 2027-01-05. Finding: volume 2. Status: fixed.

## How it showed

A disk with a standby had been made from a template, or imported from a file of `qemu-img create`. After about 1,700 scattered writes its host was full, the
reserve was gone, and overwrites, flushes and trims all failed. The imported disk could neither be moved nor opened again.
Found by the review of 7da652d4.

## Cause

A tracked write was acknowledged with a reservation of its own 4 KiB. XFS takes 128 KiB for a write to a shared block, and 1 MiB under the extent size hint
that `qemu-img` sets. ext4 with `bigalloc` takes a whole cluster.

## Fix

An image finds out its unit of allocation as it is opened (`volume/storage/local/allocation.rs`). The reservation, the test for plenty of free space, and the
amount that is freed from the reserve all count whole units. A write that gets no reservation is given its blocks first, as before.

On XFS the unit is at least 32 blocks for every image. No cheap call says whether a file shares blocks, and any file can come to do so while it is open.

## Test

The three tests `small_writes_*_find_room` in `crates/volume/tests/full_file_systems.rs` stage writes, fill the file system, and flush. All three failed with
`ENOSPC` without the fix. Both stories of `guest_fills_xfs_and_its_disk_is_wedged.py` pass.

## Cost

On XFS a thirty-second as many small writes can be staged on a reservation: about 1,000 at a time on a host that owns 4 GiB or more, and fewer on a smaller one.
Further writes have their blocks looked up or allocated first, which [space.md](../space.md) measured at 2 µs more for an overwrite and 25 µs more for a hole.
The effect on a guest's rate was not measured.
