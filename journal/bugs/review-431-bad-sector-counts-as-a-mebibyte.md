# One bad sector of a standby counted as a MiB that differs

Date: 2027-01-06. Finding: review 431. Status: fixed. Found by a developer who was checking the fault tests of session 2, in session 3.

## How it showed

`disk verify` reported 1,048,576 different bytes for copies that were equal but for one sector that the standby could not read. The simulation excused a difference of any size in that case.

## Cause

A replica reads a MiB at a time, and counted all of it if that read failed.

## Fix

It then tries each block by itself (`receiver/compare.rs`). After four bad blocks it counts the rest of that MiB unread, because a failing drive can take seconds over each.

## Test

`a_block_that_the_standby_cannot_read_does_not_make_its_neighbours_differ` in `lab/simulation/tests/sync_standby.rs`. It and the story were seen to fail without the fix.

## Cost

Up to 512 small reads for each MiB with a bad sector, of which at most four fail.
