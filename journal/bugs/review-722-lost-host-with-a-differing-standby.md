# A lost host with a standby that differed could not be removed

Date: 2027-01-06. Finding: review 722. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

`host remove` said to promote the standby first, and `standby promote` refused because of the difference.

## Cause

The removal asked only whether the standby was in sync.

## Fix

A standby that differs does not hold up the removal. The disk is written off like any other, its owner's copy is kept, and the standby stays for `disk recover`.

## Test

`a_lost_owner_is_removed_although_its_sync_standby_differs` in the acceptance tests, which was seen to fail without the fix.

## Cost

None.
