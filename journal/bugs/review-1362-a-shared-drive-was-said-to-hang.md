# A shared drive was said to hang

Date: 2027-01-08. Finding: review 1362. Status: fixed.

A replica's drive had [0.4 s more than the owner's](review-1274-a-hung-drive-held-a-guest.md), however slow that had been. That is enough after one stall of shared storage.
But the replica's trial may be behind two other writes, and so run into the next stall. Now a drive is blamed only if the owner's has answered within 100 ms, as for a lapse. Otherwise the usual timeouts apply.

Six disks and their sync standbys had one drive, on a busy machine. These are three runs of each build.

| the drive | standbys given up before | now |
| --- | --- | --- |
| stalls twice for 0.55 s, twenty times (`drives/shared_slow_drive_is_said_to_hang.py`) | 1, 2, 3 | 0, 2, 0 |
| takes 0.45 s for each flush, for 30 s | 7, 8, 8 | 11, 6, 7 |

No drive was blamed any more. The second row gains nothing, because the timeout of 1.5 s ignores the owner's drive and gives the standby up anyway. That is documented, and was left alone.
Giving the replica ten times the owner's time was tried first. But 20 ms of waiting for a processor would then have lengthened a guest's wait for a drive that really hangs.
