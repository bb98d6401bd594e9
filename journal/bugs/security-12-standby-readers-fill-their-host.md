# A tenant could hold 128 times its disk's size on its standby's host

Date: 2027-01-05. Finding: security 12. Status: fixed.

## How it showed

With 40 readers, a disk of 16 MiB held 642 MiB, and a neighbour's write failed for lack of space.
Found by the review of 7da652d4.

## Cause

Each connection had its own snapshot, with its own limit of 4 GiB.

## Fix

The readers of one disk share one limit, which is twice the disk's size, between 64 MiB and 4 GiB (`volume/replica/reader_budget.rs`). Beyond it the largest is disconnected.
A host's readers therefore hold at most twice what its standbys' disks could.

## Test

`the_readers_of_a_disk_share_one_limit_on_old_data` in `lab/simulation/tests/standby_space.rs`. It failed with the fix switched off.

## Cost

Several readers of one busy disk are disconnected sooner than before. A lone reader is not.
