# A blocked return was always about to end

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

A rule kept a disk from going home. The rollout had "0.0s" left for ever.

## Cause

The wait counted as one that the forecast includes.

## Fix

Once no host is left, any wait voids the forecast, and names `rollout cancel`.

## Test

`rollouts::a_return_gives_up_a_skipped_host_and_promises_no_time_while_it_waits_for_another`.

## Cost

Nothing.
