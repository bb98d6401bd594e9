# One host whose replies came late kept every rebooted disk down

Date: 2027-01-05. Finding: ownership 14. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a power failure, one host's reports arrived, but their receipts did not reach it in time. Disks that had nothing to do with it neither served nor showed a wait, and `host waive` had no effect.

## Cause

A report that echoes no receipt makes its host up, but answers no roll call. Only a host that was down could be overdue or waived, and each report ended its waiver.

## Fix

A host that has sent only such reports for 10 s is *out of touch*, as one that is down is. It is named in the wait, and `host waive`, `--silent` and `--waive-after` apply to it. Its waiver ends with its first report that echoes a receipt.

## Test

`a_host_that_gets_no_receipts_is_named_and_can_be_waived` in `crates/controller/tests/api/reminders.rs`. It failed with the fix switched off.

## Cost

None. A new leader has not seen those 10 s, so that host's first report to it ends the waiver, which must then be given again.
