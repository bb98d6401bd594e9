# The rebuild of an empty 2 TiB disk outlasted torture's limit

Date: 2027-01-06. Finding: review 477. Status: fixed. Found by torture, on a busy machine, in session 3.

## How it showed

The mix of rollbacks reported `NoRecovery` with seed 698500084. An owner's copy with 4 MB of data had taken 29 s to be rebuilt from its standby.

## Cause

The rebuild asked where the holes are for one GiB at a time, and waited for each answer. That was 2,048 round trips of about 14 ms. A link with that latency does the same with no load.

## Fix

It asks about 16 GiB at once. The time still grows with the disk's size, at a sixteenth of the round trips.

## Test

`a_rebuild_asks_about_many_spans_in_one_round_trip` in the agent's `copy/rebuild.rs`. It failed with the spans asked about in turn.

## Cost

A rebuild holds the extents of 16 GiB in memory, instead of 1 GiB.
