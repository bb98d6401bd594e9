# A verification takes a block that has wrongly become a hole for zeroes, and blames the sound standby

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

The standby was said to differ, and could not be promoted.

## Cause

It is that of [the backup's zeroes](backup-reads-zeroes-for-a-block-that-became-a-hole.md).

## Fix

The same fix ends it.

## Test

`lab/defects/damage/scrub_does_not_check_holes.py`

## Cost

None beyond that fix.
