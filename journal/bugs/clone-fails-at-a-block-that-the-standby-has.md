# A clone fails at a damaged block that the template's standby has

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

Seven of seven clones used up their five tries, and the block was repaired a moment later.

## Cause

Only a guest's read asked for a repair.

## Fix

So do the reads of a clone, and those of a backup that the owner serves. A backup that a standby serves is still given up, with an error.

## Test

`lab/defects/backups/clone_fails_at_a_block_that_the_standby_has.py`

## Cost

None.
