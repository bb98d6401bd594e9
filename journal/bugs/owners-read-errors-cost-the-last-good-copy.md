# An owner's read errors cost the last good copy

Date: 2027-01-09. Found by: independent testing of recovery. Status: fixed.

## How it showed

A guest and a move both got EIO from one sector, and no alert fired. The move took the stale copy as its seed, failed, and left it to expire.

## Cause

Only a verification noted unreadable blocks, so the owner counted as sound. And a seed was overwritten whatever the owner's error.

## Fix

`Image::submit_read`, where every read begins, notes each failure. The agent then finds the bad blocks, stores them and reports a fault of the kind `BadSector`, for a replica too.
The fault ends once the blocks have been written again. Until then, no stale copy is a seed or expires. Each read costs one more reference count.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `a_failed_read_counts_until_its_block_is_written_again` in lab/simulation, and `Seed` and `Expire` in crates/controller/tests/api/survivors.rs
- `owners_read_errors_cost_the_last_good_copy.py` in lab/defects
