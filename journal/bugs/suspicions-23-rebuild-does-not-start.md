# A rebuild did not start after a cold start

Date: 2027-01-05. Finding: suspicions 23. Status: fixed. Found by the review of 7da652d4.

## How it showed

The owner's host went back to a snapshot with an older copy of the disk, and the controller restarted. The disk waited for an operator, although its sync standby was current.

## Cause

The older copy counted as a claimant, which rules out a rebuild.

## Fix

A copy whose epoch is from before the recorded owner's time claims nothing, unless that owner has been written off.

## Test

`a_copy_from_before_the_owners_time_does_not_prevent_a_rebuild` in `crates/ownership/tests/roll_call.rs`. It failed with the fix switched off.

## Cost

None.
