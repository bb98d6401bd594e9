# Two short read errors, far apart, cost a standby its recovery point

Date: 2027-01-06. Finding: review 590. Status: fixed. Found by a tester of the fix of review 400, in session 3.

## How it showed

A disk's owner was dead, and `disk recover` failed because the standby's drive could not read a block for a moment. Half a minute later the command met one more such error, and the standby
gave up its only recovery point at once (`lab/defects/standbys/second_read_error_costs_standby_its_point.py`).

## Cause

Since [review 400](review-400-passing-read-errors-cost-the-standby-its-points.md), an unreadable block counts as damage 25 s after the first failed read, unless a later read has succeeded.
An open standby without a stream reads nothing by itself, so that time ran on while the drive was sound.

## Fix

The standby adds up the time between its failed tries, and counts at most 5 s for each pause (`volume/replica/patience.rs`).

## Test

`a_standby_keeps_its_points_if_reads_fail_twice_with_a_long_pause` in `lab/simulation/tests/promoted_pins.rs`. It failed without the fix.

## Cost

If only an operator's commands meet a real bad sector, it takes at least six failed reads over 25 s until the standby gives up what the block belonged to. Streams, promotions and the opening of a copy
are retried by the agent, and take as long as before. Six separate faults with no successful read in between still cost the point.
