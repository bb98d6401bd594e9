# A retried `vm recover` reported a point that was later than its disks

Date: 2027-01-05. Finding: suspicions 17. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a lost answer, the command exited 0 with a `point_taken_at` that was after a flushed write which the new disk lacked.

## Cause

Each try held a new common point and reported that, while the stored result named the first try's disks.

## Fix

The description of the point is part of the stored result.

## Test

`a_repeated_recovery_names_the_point_of_its_disks` in `controller/tests/api/protected_vms.rs`.

## Cost

The stored result of this request has another shape. A retry whose first try went to an older build is refused.

## Attempts to break it

The change was read again, and the story was run again. Nothing was found.
