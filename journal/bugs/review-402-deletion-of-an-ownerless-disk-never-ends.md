# The deletion of a disk without an owner took 5 s, and never ended

Date: 2027-01-06. Finding: review 402. Status: fixed.

## How it showed

In `torture --mix vms`, the thread that takes a VM's images sometimes spent 5 s on each `disk delete` of an interrupted `vm recover`. With four disks that is 20 s of the 30 s that the test allows.
Found by the fixer of [review 403](review-403-export-waits-for-the-common-point.md), while looking for the cause of that report.

## Cause

Since [review 240](review-240-restore-makes-a-used-disk-again.md), a cold start can leave a disk that was being made with a provisional record and no owner. Such a record answers no request for its owner's copy, not even the
release of that copy after the disk's deletion. A roll call confirms any deleted record, but the leader held none for deleted records, unless one happened to be open. So the host asked in vain until the next cold start, and `disk delete` waited its full 5 s.

## Fix

A provisional record is due for a roll call whether or not it is deleted (`Index::ownerless` in `controller/store/catalog.rs`).

## Test

`the_deletion_of_a_disk_whose_record_is_provisional_ends` in `controller/tests/api/restores.rs`, which failed without the fix.

## Cost

None.
