# A standby on a missing drive was said to have lost its point

Date: 2027-01-06. Finding: review 724. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

A drive was not mounted when its agent started. `standby_reseeding` said that the standby there protected nothing until it was seeded again, although mounting the drive was enough.

## Cause

A copy that cannot be read reports no point.

## Fix

That alert does not fire for a copy that may be on a missing drive. `copy_error` and `standby_lag` still do.

## Test

`a_standby_on_a_missing_drive_is_not_said_to_have_lost_its_point` in the acceptance tests, which was seen to fail without the fix.

## Cost

None.
