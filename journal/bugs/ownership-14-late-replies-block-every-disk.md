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

**Reopened on 2027-01-10.** The story failed in 3 of 3 plays at 71bf5b27 and in 1 of 2 at 229de482, and passed twice at 7fea7fea. The waiver still works. The disk then waits again, because its owner distrusts its image, and the alert offers `disk force-start`.
The story imitates a reboot by touching `identity`, which also looks like a restore. The suspect is [the fix for an older image](older-image-in-a-quiet-epoch.md), since the owner has stored no position yet. That was not traced.
