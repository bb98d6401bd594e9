# The stream overwrote the good blocks of a standby that was known to differ

Date: 2027-01-05. Finding: mirror 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

The owner's image was damaged, and `copy_differs` was firing. A new comparison by hash, or a guest's trim beside a hole, then replaced the standby's good blocks, and kept nothing.

## Cause

The stream knew nothing of the difference. It sent whatever a comparison found, and widened a dirty trim to the whole of the owner's hole.

## Fix

While a replica is known to differ, a comparison by hash is sent as a repair, so the replica first keeps its own version of each block. Later passes zero only blocks that are dirty.

A dirty block is sent whole, although the guest may have written only a part of it. So every other copy batch follows a repair's comparison that its blocks cannot pass, and the replica keeps those too.

## Test

`a_standby_that_is_known_to_differ_keeps_the_blocks_that_a_new_comparison_replaces` in the simulation, and `verifying::a_trim_does_not_spread_to_other_blocks_of_a_standby_that_differs`.
`comparison_overwrites_the_only_good_copy.py` exits 0, also with `trim` and `part`. `a_standby_that_is_known_to_differ_keeps_its_first_version_of_a_dirty_block` covers dirty blocks.

## Cost

While a replica differs, each catch-up needs room for every block that it replaces, waits if there is none, and syncs the kept blocks once for each batch. No format changes.

## Attempts to break it

The first fix left out dirty blocks. A write of 512 bytes during the standby's restart destroyed the only good version of the rest of that block, which the story `part` shows. That is now fixed as described above.
