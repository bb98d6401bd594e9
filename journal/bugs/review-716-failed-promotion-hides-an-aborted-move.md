# A promotion that failed did not say that it had aborted a move

Date: 2027-01-06. Finding: review 716. Status: fixed. Found by a tester of the core, in session 3, and fixed in session 4.

## How it showed

A disk's owner died during a move. `standby promote` aborted that move, and then failed because the standby's host hung. It exited 1, which an operator could take to mean that the move was still there.

## Cause

A disk has one move at a time, and a promotion is a move. So the other must be aborted before the promotion's outcome is known.

## Fix

The error names the aborted move. The exit code stays 1, which the requirements prescribe for a promotion that has failed for good. The disk's owner, copies and data are as they were.

## Test

`a_promotion_that_fails_names_the_move_that_it_has_aborted` in the controller's API tests, which was seen to fail without the fix.

## Cost

None.
