# A host that was cordoned after it had died with guests lost its alert

Date: 2027-01-05. Finding: review 13. Status: fixed.
Found in session 1, during the fixes of the defects from the review of 7da652d4.

## How it showed

A host with a guest and no copies died, and was then cordoned. Its `host_down` ended, and `--failover-after` never fenced the guest.

## Cause

A host's guests were stored only while it was both cordoned and up.

## Fix

The cordon of a host that is down stores whether it was last heard with a guest whose attachment is not fenced. A leader that has never heard the host goes by the attachments alone.
The note is dropped once a failover has fenced them all, so that the alert then ends.

## Test

`a_host_that_is_cordoned_after_it_has_died_with_a_guest_keeps_its_alert` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

A cordon alone no longer ends the alert of such a host. It takes a failover too.
