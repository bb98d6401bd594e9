# The stream overwrote the good blocks of a standby that was known to differ

Date: 2027-01-05. Finding: mirror 3. Status: fixed, but for one case.

## How it showed

The owner's image was damaged, and `copy_differs` was firing. A new comparison by hash, or a guest's trim beside a hole, then replaced the standby's good blocks, and kept nothing.

## Cause

The stream knew nothing of the difference. It sent whatever a comparison found, and widened a dirty trim to the whole of the owner's hole.

## Fix

While a replica is known to differ, a comparison by hash is sent as a repair, so the replica first keeps its own version of each block. Later passes zero only blocks that are dirty.

One case remains. A block that the guest has written in part while the replica was away is dirty, and is sent whole, without being kept.

## Test

`a_standby_that_is_known_to_differ_keeps_the_blocks_that_a_new_comparison_replaces` in the simulation, and `verifying::a_trim_does_not_spread_to_other_blocks_of_a_standby_that_differs`.
`comparison_overwrites_the_only_good_copy.py` exits 0, also with `trim`.

## Cost

Such a comparison needs room for every block that differs, and waits if there is none. No format changes.
