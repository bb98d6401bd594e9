# A new standby was said to have rebooted

Date: 2027-01-09. Found by: independent review of the design. Status: fixed.

## How it showed

Just after an evacuation, `can_promote` was false because the new standby "has rebooted". It had not, and its promotion succeeded.

## Cause

The replacement took over on its owner's word. Its own last report was from before it had heard that owner, and so was still in doubt.

## Fix

It takes over only after its host has examined it and reported again.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `ReplaceStandby` in crates/controller/tests/api/survivors.rs
- `new_standby_is_said_to_have_rebooted.py` in lab/defects
