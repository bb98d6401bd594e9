# A dead standby was not replaced while a move to it was pending

Date: 2027-01-05. Finding: promises 14. Status: fixed.
Found by the review of 7da652d4.

## How it showed

The disk stayed unprotected until the move gave up, and `standby_lost` did not fire.

## Cause

Mending left out every disk with a move to its standby, because the record allows no exchange during such a move.

## Fix

The replacement is seeded beside the move. The transaction that exchanges the standbys also fails the move, if its destination is still out of service.

## Test

`a_dead_standby_is_replaced_although_a_move_waits_for_it` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

Such a move can fail before its `--give-up` time, if that is longer than `--replace-standby-after`.
