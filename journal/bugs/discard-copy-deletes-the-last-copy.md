# `disk discard-copy` deleted the last copy

Date: 2027-01-09. Found by: independent review of the design. Status: fixed.

## How it showed

Two seconds after the owner's death, or while its image was known to be deleted, the command erased the stale copy. `host retire-drive` had the same guard.

## Cause

Both asked only whether the owner's last report said that it served.

## Fix

Both need a sound owner, and their refusal says what is wrong with it. `disk discard-copy --force` is for an operator who has read that.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `Discard` and `RetireDrive` in crates/controller/tests/api/survivors.rs
- `discard_copy_deletes_the_last_copy.py` in lab/defects
