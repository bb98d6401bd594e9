# An evacuation stuck at a bad sector, beside a sound standby

Date: 2027-01-09. Found by: independent review of the design, and independent testing of the core. Status: fixed.

## How it showed

The evacuation of a host or a drive copied an unreadable image to a third host for ever. The alert said that the two hosts had no contact.

## Cause

Any error of the owner barred a promotion, and an order that empties a drive never used standbys. `move_stuck` ignored the move's error.

## Fix

The planner sends a disk with a bad sector to its standby, even if another move has begun. `move_stuck` names the damage.
A disk that needs a common point is still not promoted by an evacuation, since its VM would lose that point. The evacuation and the alerts give the command.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `a_disk_with_a_bad_sector_is_evacuated_to_its_standby` in crates/controller/tests/api/survivors.rs
- `evacuation_of_a_bad_sector_ignores_the_standby.py`, `emptying_a_drive_sticks_at_a_bad_sector_and_blames_contact.py` in lab/defects
