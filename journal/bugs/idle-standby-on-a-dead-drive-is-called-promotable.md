# An idle standby on a dead drive was called promotable

Date: 2027-01-09. Found by: independent testing of reports. Status: fixed.

## How it showed

The standby's drive was read-only, and `drive_unavailable` fired. `can_promote` stayed true, and the promotion failed after 30 s.

## Cause

A copy learnt of its drive's failure only by writing, and the check did not look at the drive's report.

## Fix

The drive's problem is the standby's error, and an obstacle to its promotion.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `Promote` in crates/controller/tests/api/survivors.rs
- `idle_standby_on_a_dead_drive_is_called_promotable.py` in lab/defects
