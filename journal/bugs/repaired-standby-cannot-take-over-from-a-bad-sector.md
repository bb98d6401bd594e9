# A repaired standby could not take over from a bad sector

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

The owner had a bad sector, and the standby differed in another block and was repaired. After the next epoch, every promotion was refused for good.

## Cause

Only a verification that had compared every block could confirm a repair.

## Fix

A repair is also confirmed by one that has compared every block which the owner can read. The standby has the only version of the others. The verification still fails, and names them.

[survivor](../survivor.md) has the rule and its cost.

## Tests

- `repaired_standby_cannot_take_over_from_a_bad_sector.py` in lab/defects
