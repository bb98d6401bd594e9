# A disk with no replica serves old data after a rollback that nobody saw

Date: 2027-01-05. Finding: ownership 23. Status: open, and no fix is possible without a witness for every flush. Found by the review of 7da652d4.

## How it showed

A guest flushes a write to a disk that has no replica. Within two minutes the controllers restart, and the disk's host comes back from a snapshot that lacks the write. The disk serves its old data, with no alert.

## Cause

A rolled-back host has exactly the files that it would have had if it had lost power at the moment of the snapshot. Only somebody who has heard of a later position can tell the two apart. Here that was the
leader's memory alone, because the registry stores each host's positions every two minutes.

## Why it stays

Every survivor is in the same state as after an ordinary reboot in which the write was never made, and that disk must serve again without an operator. Storing the positions more often would shorten the window, and
would never close it. To close it, each flush would have to wait for another machine, which is what a sync standby does.

## Test

`lab/defects/ownership/lone_disk_is_rolled_back_unseen.py` is its expected failure. With `control` the controller keeps running, and the rollback is noticed.
