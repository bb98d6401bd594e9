# A `disk attach` that was repeated just after a power cut printed a dead export

Date: 2027-01-05. Finding: review 51. Status: fixed. Found in session 1, during the fixes of the defects from the review of 7da652d4.

## How it showed

The owner had lost power, but had not been missed yet. The command exited 0, and its export was refused for good.

## Cause

A repeated command changes nothing that the owner has to confirm, so the owner's last report was enough.

## Fix

Such a command waits for a report that the owner has made since the command began, and otherwise exits 3.

## Test

`a_repeated_attach_does_not_believe_a_report_from_before_it` in the controller's API tests, which was seen to fail without the fix.

## Cost

A repeated `disk attach` waits for up to two of the owner's reports.
