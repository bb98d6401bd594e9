# A return that waited for its host held up other work

Date: 2027-01-06. Finding: review 634. Status: fixed. Found by a tester of moves, standbys and evacuations, in session 4.

## How it showed

A host did not come back after its evacuation, so the return waited. The evacuation of the host of such a disk's standby then never ended, although its dry run was clean. Nor did the preparation of the disk's present host, or `vm move` to a healthy host.

## Cause

A return took precedence over all of those, even while it could do nothing. And a standby was replaced only after its disk had moved.

## Fix

`vm move` comes before a return. A return that is paused or waits for its host, and has no move of a disk yet, leaves that disk to any evacuation that has work for it. A standby does not wait for a move that is paused, or that must go to a host which is down.

## Test

`a_return_that_waits_for_its_host_holds_up_no_other_order` in the controller's API tests, and `a_standby_does_not_wait_for_a_move_that_is_paused_or_whose_only_destination_is_down` in the planner's. Both failed without the fix.

## Cost

A VM that is moved meanwhile still goes home when the return can go on, as a disk that is moved with `move start` does.
