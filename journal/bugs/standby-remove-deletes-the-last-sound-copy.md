# `standby remove` deleted the only sound copy of a disk

Date: 2027-01-09. Found by: independent review of the design, and independent testing of recovery. Status: fixed.

## How it showed

The owner had a bad sector or a deleted image, and `copy_error` said so. `standby remove` exited 0 and erased the standby, and flushed data was gone.

## Cause

A removed standby was kept only if its owner was down, missing or in doubt. The owner's error was not looked at.

## Fix

The standby is discarded only for a sound owner, and is otherwise kept. The command still succeeds.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `RemoveStandby` in crates/controller/tests/api/survivors.rs
- `standby_remove_deletes_the_only_readable_block.py`, `standby_remove_deletes_the_only_readable_blocks.py`, `standby_remove_deletes_the_last_sound_copy.py` in lab/defects
