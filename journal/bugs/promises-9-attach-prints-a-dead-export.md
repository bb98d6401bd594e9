# After a power cut, `disk attach` printed an export that never worked

Date: 2027-01-05. Finding: promises 9. Status: fixed. Found by the review of 7da652d4.

## How it showed

A boot script asked for the export while the rebooted owner was still waiting for its roll call. The command exited 0, and the export was refused for good.

## Cause

The export's name includes the record's write session, which the owner's next claim was about to end.

## Fix

The command answers only once the owner serves, in a session that the record knows. Otherwise it exits 3.

## Test

`an_attach_waits_for_an_owner_that_serves_and_for_its_standby` in the controller's tests.

## Cost

Repeating the command now exits 3 while the disk is not served.

## Attempts to break it

A repeated command that is given just after the power cut believes the owner's last report, and still prints a dead export. That was [review 51](review-51-repeated-attach-believes-an-old-report.md).
