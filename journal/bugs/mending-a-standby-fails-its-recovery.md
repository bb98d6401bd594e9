# Mending a standby failed the recovery that was reading it

Date: 2027-01-10. Status: fixed.

## How it showed

A standby's drive had flipped bits, and its owner was sound. `disk recover` failed once for each damaged place.

## Cause

The recovery reads a frozen view. Its read of a damaged block had the owner send that block again. The view then tried to save the old block before the repair overwrote it, could not read it, and was given up.

## Fix

A block that cannot be read is saved from the write that replaces it, if that has the checksum which the old block should have (`History::read_old_blocks`). An owner's repair goes by the same evidence.

## Test

`a_reader_of_the_standby_outlasts_the_repair_of_a_damaged_block` in `lab/simulation/tests/audits.rs`, and the story `mending_a_standby_fails_its_recovery.py`.

## Cost

None. A recovery still fails, and must be repeated, if the guest overwrites a damaged block before its repair. That instant of the block is then gone.
