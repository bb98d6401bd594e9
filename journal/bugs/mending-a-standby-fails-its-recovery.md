# Mending a standby fails a recovery from it

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: open.

## How it showed

A standby had two flipped bits, and its owner was sound. `disk recover` failed once for each, and then succeeded. In a run with 147 flipped bits, 21 of 58 backups failed with an I/O error, which was not traced and may have the same cause.

## Cause

The read finds the damage, and the owner sends the block again. The standby's snapshot cannot save the damaged block before that write, and is given up.

## Fix

None has been tried. The new block may be later than the snapshot's instant, so it can stand in for the old one only if it has the old checksum.

## Test

`lab/defects/audit/core/mending_a_standby_fails_its_recovery.py` is expected to fail.

## Cost

None yet.
