# Files from a backup of a running agent were trusted too soon

Date: 2027-01-08. Findings: reviews 1230, 1231 and 1232. Status: fixed. The rest of review 1193 was [fixed later](review-1270-an-orderly-stop-vouched-for-an-older-image.md).

These are what a second reading of [review 1190](review-1190-a-backup-of-live-files-hid-an-older-image.md) and [review 1210](review-1210-a-restored-standby-resumed-over-an-older-image.md) found.

## A standby in the middle of its comparison (1230)

A replica's doubt ended once it had its owner's position. The standby of an idle disk has that from the start, so its doubt ended when the comparison *began*.
With no controller up to clear its mark, a promotion then lost 1,024 of 1,024 flushed writes. `disk recover` lost 995, and said that its point was 21 s old.

| option | verdict |
| --- | --- |
| Drop the point | A `chown` and the owner's death would leave nothing to recover from. |
| Go by the checkpoint's number 0 | The comparison stores checkpoints of its own. |
| Renew the fingerprint only after the comparison | Each restart would begin the comparison again. |
| **Keep an empty file, `unproven`, until the next point is durable** | Chosen. It changes no format. |

Such a standby is in doubt, so it is not promoted and rebuilds nobody. `disk recover`, `vm recover` and the reason of a waiting disk say that it may be incomplete.
It exports no backup, and lends a crashed owner no bytes, which would go over flushed ones. Those two rules come from reading. In three tries to get a wrong backup, the owner took the snapshot itself.

The tests of this and of 1232 are in `crates/volume/tests/doubt.rs`.

## A reboot hid the trace of `rsync --inplace` (1231)

That trace is a state file whose two times differ, and it was looked for only in the same mount. After a reboot the standby resumed, and a promotion lost 1,023 writes.
Looking always would accuse a young copy after a power cut, which can bring back the times of the file's first rename. So after a remount the change must also be later than the identity's.

## An owner that was overwritten in place, beside a sync standby (1232)

It served its older image, although the standby had every write. Now an owner that has noted a sync standby claims no write if its files have changed from outside and were not closed in order.
After a mere `chown` and a crash that costs a rebuild, but no operator, unless the standby has rebooted too. Comparing the two by hash before serving would save both, and has not been built.
