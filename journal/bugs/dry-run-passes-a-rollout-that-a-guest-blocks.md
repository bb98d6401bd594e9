# A dry run passed a rollout that a guest blocked

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

A guest that no rollout can migrate was connected. The dry run exited 0, and the rollout waited for ever.

## Cause

A host's guests were looked at only once it was draining.

## Fix

A waiting host is blocked by any guest, domain or server that is none of Tidewater's machines, by the same list that decides whether it is safe. A fleet with such guests gets no estimate.

## Test

`rollouts::a_dry_run_names_a_guest_that_no_rollout_can_move`.

## Cost

A fleet with such a guest gets no estimate.
