# On an ext4 with default options, a program of root's that filled the host wedged its disks

Date: 2027-01-05. Finding: history 6. Status: fixed.

## How it showed

The agent ran as an ordinary user. Once root had filled its own 5% too, a guest's overwrite and flush failed, the copy could not be opened again, and no move completed.
Found by the review of 7da652d4.

## Cause

The blocks that the agent freed from its reserve went to root's share, so nothing that had been promised from the reserve could be kept.

## Fix

On such a file system the reserve is *withheld*, and nothing depends on freeing it.

- No write gets a reservation, so each has its blocks in the image before it is acknowledged.
- A log is made with room for the longest write, and the intent log keeps as much allocated ahead. The previous intent log stays, for its blocks.
- The reserve's [spare files](volume-12-no-inodes-no-evacuation.md) have that much room too. A log or a small file that finds none is made by renaming one of them.

A full file system no longer shows whether it has a share for root. An agent that starts on one goes by whether its spare files have blocks.
Refusing such a file system was rejected, because it is what `mkfs.ext4` makes by default.

## Test

`an_owner_does_without_a_reserve_whose_blocks_it_would_not_get` in `crates/volume/tests/full_file_systems.rs` failed without the fix. `root_fills_ext4_and_wedges_disk.py` passes.
Neither has an intent log that outgrows the blocks which it was given.

## Cost

Only where ext4 keeps blocks for root and the agent is not root: a tracked write into a hole takes about 15 µs more and a change of thread, and an overwrite 2 µs more
([space.md](../space.md)). The spare files take 17 to 272 MiB, and each tracked disk up to 13 MiB more. `tune2fs -m 0` avoids all of that.
