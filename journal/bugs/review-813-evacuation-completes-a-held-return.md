# An evacuation completes the held move of a return

Date: 2027-01-06. Finding: review 813. Status: [fixed later](review-813-one-order-steers-anothers-move.md).

Found by a tester of the fix of review 791, in session 4.

## How it showed

A return was ordered with `--hold`, and its move was ready. The host that the disk was still on was then evacuated, and the move completed, although nobody had let it go.

## Cause

`release_hold` goes by the disk's present order, which is the evacuation's. With `--exec`, the command is run for any move that belongs to an evacuation or a return.

## What might fix it

No fix has been tried, because it was found at the end of the last session. Both could leave alone a move that another order holds.
