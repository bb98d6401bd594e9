# A stalled order raised no alert

Date: 2027-01-09. Found by: a review of the controller's design. Status: fixed.

## How it showed

An evacuation stood behind a forgotten held move for as long as one liked, with no alert.

## Cause

Each alert was about one known obstacle: a silent move, or a disk for which the planner found no place.

## Fix

Every 15 s the leader compares the figures of each running intent with the last ones. `move_stuck` fires if they have not changed for half an hour, whatever the reason, or for a minute if an operator's order waits for a held move.
That covers evacuations, returns, `vm move`, and the steps of rollouts and rebalancings. A minute for all would page for each large VM whose memory migrates.

It costs what one `evacuation show` of each order costs, and the alert ends up to 15 s late.

## Test

The story of the same name has the held move. No test waits for the half hour.
