# A dead standby was not replaced while a move to it was pending

Date: 2027-01-05. Finding: promises 14. Status: fixed.
Found by the review of 7da652d4.

## How it showed

The disk stayed unprotected until the move gave up, and `standby_lost` did not fire.

## Cause

Mending left out every disk with a move to its standby, because the record allows no exchange during such a move.

## Fix

The replacement is seeded beside the move. The standbys are exchanged once the move has given up or has been aborted, and until then the replacement is listed as blocked by that move.

At first the exchange failed the move. Torture reported that as `MoveFaked`, since a move may fail only at its `--give-up` time (P21), so that part was taken out again.

## Test

`a_dead_standby_is_replaced_although_a_move_waits_for_it` in `controller/tests/api/whole_vms.rs`. It failed without the fix. It first required the move to fail, and now requires it to go on.

## Cost

The seeded replacement cannot be promoted until the standbys have been exchanged, which needs the move to end while the owner lives. If the owner dies first, `standby remove` and `disk recover --from` get its data.
