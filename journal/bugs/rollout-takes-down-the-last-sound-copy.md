# A rollout took down the last sound copy

Date: 2027-01-09. Found by: independent testing of fleets. Status: fixed.

## How it showed

With `--keep-standbys`, a standby was excused and its host handed out, although the owner's image was deleted or its host had just died.

## Cause

A standby could stay on a host that goes down if its owner's last report said that it served.

## Fix

The excuse needs a sound owner, and so does `rollout take`, which may come much later. A known flaw of the owner keeps the host from being safe, with its own reason.
Such a host waits until the owner is mended.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `Excuse` and `HandOut` in crates/controller/tests/api/survivors.rs
- `rollout_takes_down_the_last_sound_copy.py` in lab/defects
