# A full Btrfs took a disk down, and its guest's write was never answered

Date: 2027-01-05. Finding: history 7. Status: fixed.

## How it showed

Another program filled the Btrfs under an agent. A write hung, reads stopped, and a move made no progress, while the reserve stayed whole.
Found by the review of 7da652d4.

## Cause

Btrfs needs new blocks for every overwrite, even of the state file, which did not draw on the reserve. So the copy failed, and could not be opened again.
Btrfs also frees no part of an extent before all of it, and the reserve was one extent, so shortening it gave nothing.

## Fix

- Every file that a volume makes on Btrfs is marked to be overwritten in place, as by `chattr +C`.
- The reserve is allocated 256 KiB at a time.
- A small file or a log that still needs room for an overwrite draws on the reserve.
- An image that is copied on write, because it was imported or made earlier or is on ZFS, is never taken to have its blocks. A tracked write without a reservation is
  refused unless 16 MiB are free.

The reserve is now also kept on a file system without `fallocate`, where it is written.

## Test

`a_full_btrfs_takes_overwrites_and_opens_its_copy_again`, `a_full_btrfs_refuses_the_writes_that_it_would_have_to_copy` and `without_fallocate_a_reserve_is_kept_all_the_same`
in `crates/volume/tests/full_file_systems.rs` failed without the fix. `full_btrfs_takes_disk_down.py` passes. Nothing was run on ZFS.

The stories of mirror 5 and mirror 9 had made their bad sector by breaking one of Btrfs's checksums, and could no longer be set up. They now use an ext4 on a drive that refuses
to read one sector until it is written. Their checks are the same, and all three still show their defects on 19d6aebb.

## What is left

A snapshot of the file system holds the reserve's blocks too, so a full host that has one cannot be evacuated until space is freed. That is review 160, which was found by the author of this fix and is shown by
`full_btrfs_with_a_snapshot.py`. A subvolume of its own keeps the reserve out of snapshots. In session 4 the story passed, in one run, once `reserve` had been made a link to a file in such a subvolume by hand.
The agent does not make one yet. It would have to replace the empty stub that a restored snapshot has in its place, and to do without it under a Btrfs quota, where another subvolume's blocks give no room. ZFS sets no blocks aside at all, so by reading it is the same there.

## Cost

Btrfs keeps no checksums for a file that it overwrites in place, and does not compress it. New images there are therefore no better protected than on ext4 or XFS.
A disk cannot share blocks with a template that was made before this change, and is copied instead.
