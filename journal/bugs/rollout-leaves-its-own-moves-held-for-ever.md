# A rollout left its own moves held for ever

Date: 2027-01-10. Status: fixed. Found by a model, checking the promises.

## How it showed

After a cut of the new standbys' host and a promotion, a VM's moves stayed ready and held, and the rollout never ended.

## Cause

The scheduler blamed a group's owners for its standbys' dead destination, and ordered them to stay. Nothing ended the moves that they already had.

## Fix

Each destination is judged by itself, and a move is withdrawn once its put leaves the disk where it is. The first try aborted it instead, which tells an intent that the disk must stay, and so wedged the rollout in another way.

## Test

`a_move_is_withdrawn_once_its_put_leaves_the_disk_where_it_is` in `tidewater-policy`.

## Cost

None.
