# A handoff to the standby forgot a bad sector

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

An owner with a known bad sector handed over to its standby. Its image became the standby, the alert ended, and a later promotion gave the guest EIO.

## Cause

The list of unreadable blocks stayed in the former owner's directory.

## Fix

The list goes with the image, so the alert lasts and a live owner does not hand the disk back until a repair. An image with such a list is no seed either, because a return sends only what has changed.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `handoff_to_the_standby_forgets_a_bad_sector.py` in lab/defects
