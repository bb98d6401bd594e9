# `disk show` omitted a kept replica

Date: 2027-01-06. Finding: review 725. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

A standby that differed was removed. `copy_kept` fired, but `disk show` did not list the copy or its image.

## Cause

Only former owners were listed as stale, because only they have an epoch in the record.

## Fix

A kept copy is always listed, with the epoch that its host reports if the record has none.

## Test

`a_lost_owner_is_recovered_from_a_stale_copy_beside_an_older_kept_one` in the acceptance tests now checks this, and was seen to fail without the fix.

## Cost

None.
