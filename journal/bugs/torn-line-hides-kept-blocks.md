# A torn line hid the next blocks in a list of kept ones

Date: 2027-01-10. Status: fixed. Found by the simulation, in a new test of kept blocks.

## How it showed

The power failed while a replica added to `replaced-stale.txt`. Its next comparison kept the same blocks again, but the list had no readable line for the first of them. The data itself was in `replaced-stale.raw`.

## Cause

A line was appended at the file's length, and so was joined to whatever the power cut had left of the last one. A repair's list was written in the same way.

## Fix

Whatever follows the last newline is cut off first. Those blocks were not overwritten, so they are listed again.

## Test

`no_power_cut_costs_a_comparison_the_blocks_that_it_overwrites` in `lab/simulation/tests/returns.rs` failed with seed 1.

## Cost

One small read for each addition. A power cut that keeps a later sector of an addition and not an earlier one still leaves a garbled line, whose blocks are listed again further on.
