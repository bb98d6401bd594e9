# A stale copy expired after its owner had died

Date: 2027-01-09. Found by: independent review of the design. Status: fixed.

## How it showed

An owner was lost two seconds before its disk's stale copy was due. That copy, which was all that was left, still expired.

## Cause

Expiry trusted a report that was up to five seconds old.

## Fix

The owner must be examined after the copy has become due. Expiry comes about half a second later.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `Expire` in crates/controller/tests/api/survivors.rs
- `stale_copy_expires_after_its_owner_has_died.py` in lab/defects
