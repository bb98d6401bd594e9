# Eight reboots of an owner made the record forget a rollback

Date: 2027-01-05. Finding: ownership 11. Status: fixed. Found by the review of 7da652d4.

## How it showed

A waived standby held the only copy of a flushed write. After eight reboots of the owner it was not kept, and became `current` with other bytes
(`lab/defects/ownership/reboots_push_out_the_gap.py`).

## Cause

While a waiver lasts, each reboot adds an overruled gap, and a full list dropped the oldest.

## Fix

A full list joins its oldest two overruled gaps into one that covers both.

## Test

`no_gap_that_an_operator_caused_is_pushed_out_by_others` in `crates/ownership/src/gaps.rs`.

## Cost

A copy whose position lies between the two is kept without need.

## Attempts to break it

The script was run again. A gap that no operator caused can still be dropped, but every replica has answered the roll call that made it. No story was found that needs a second rule, against
resuming from a checkpoint that the owner never cut.
