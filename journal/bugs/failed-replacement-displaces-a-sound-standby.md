# A failed replacement displaced a sound standby

Date: 2027-01-09. Found by: independent review of the design. Status: fixed.

## How it showed

A prepared replacement's image was deleted. The evacuation made it the standby, and after two more faults nothing could be promoted.

## Cause

A replacement had only to be caught up.

## Fix

It must also be sound. A damaged one is seeded anew, like one that differs.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `ReplaceStandby` in crates/controller/tests/api/survivors.rs
- `evacuation_replaces_a_sound_standby_with_a_failed_one.py` in lab/defects
