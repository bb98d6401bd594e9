# The deletion of a disk without an owner took 5 s, and never ended

Date: 2027-01-06. Finding: review 402. Status: fixed.

## How it showed

`the_standbys_of_whole_vms_keep_a_point_in_common_under_faults` reported `NoRecovery`, "no image is new", in CI. The logs of that run are lost. But in runs with the same seed on a slow core, the thread that takes
a VM's images sometimes spent 5 s on each `disk delete` of an interrupted `vm recover`. The VM that failed in CI has four disks, so that can take 20 s, and [review 401](bug-review-401-command-retries-in-vain.md) adds up to 12 s. The test allows 30 s.
Found by the fixer of [review 400](bug-review-400-passing-read-errors-cost-the-standby-its-points.md), while looking for the cause of that report.

## Cause

Since [review 240](bug-review-240-restore-makes-a-used-disk-again.md), a cold start can leave a disk that was being made with a provisional record and no owner. Such a record answers no request for its owner's copy, not even the
release of that copy after the disk's deletion. A roll call confirms any deleted record, but the leader held none for deleted records, unless one happened to be open. So the host asked in vain until the next cold start, and `disk delete` waited its full 5 s.

## Fix

A provisional record is due for a roll call whether or not it is deleted (`Index::ownerless` in `controller/store/catalog.rs`).

## Test

`the_deletion_of_a_disk_whose_record_is_provisional_ends` in `controller/tests/api/restores.rs`, which failed without the fix.

## Cost

None.
