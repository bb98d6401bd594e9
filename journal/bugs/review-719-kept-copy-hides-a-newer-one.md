# An old kept copy hid a newer stale one

Date: 2027-01-06. Finding: review 719. Status: fixed. Found by a tester of the operator's tools, in session 4.

## How it showed

A host kept an old standby. The disk later passed through that host, and its owner's copy was lost. The alert named the kept copy, `--from` always read it, and the runbook's next step would have deleted the newer one.

## Cause

Both took a kept copy for the best that there is.

## Fix

While the owner does not serve, a whole copy from a later epoch comes before a kept one, in the alert and for `--from`. While it serves, `--from` still reads the kept copy, as `copy_kept` advises.

## Test

`a_lost_owner_is_recovered_from_a_stale_copy_beside_an_older_kept_one` in the acceptance tests, which was seen to fail without the fix.

## Cost

Until the lost disk is deleted, such a kept copy can be read only by importing a copy of its image.
