# One damaged block of the last copy fails `disk recover` and `vm recover` for good

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The owner was dead, and one bit of its standby had changed. Both commands, which the alerts advise, failed every time.

## Cause

A recovery ended at its first failed read, although a move passes such a sector on as lost.

## Fix

A recovery does the same, under the same rules: the reads must have failed for 25 s, the drive must answer, and at most 16 MiB are given up. Its source does not change.

## Test

`lab/defects/damage/one_damaged_block_stops_every_recovery.py`

## Cost

Such a recovery takes 25 s longer.
