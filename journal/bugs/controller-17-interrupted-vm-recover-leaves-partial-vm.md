# An interrupted `vm recover` left a partial VM

Date: 2027-01-05. Finding: controller 17. Status: fixed.
Found by the review of 7da652d4.

## How it showed

The new VM had one of its two disks, looked whole, and blocked a second try under its name.

## Cause

Only the HTTP handler deleted the other disks when one had failed, and that handler ends with its connection.

## Fix

The leader deletes all disks of a recovery in the transaction that deletes the one which has failed. It knows them by their VM and their common point, so nothing new is
stored. A disk that somebody has already attached is left alone, because it may hold new writes.

## Test

`a_recovery_that_fails_after_its_request_has_gone_leaves_no_disk` in `controller/tests/api/protected_vms.rs`.

## Cost

None.

## Attempts to break it

The change was read again, and both stories were run again. Nothing new was found. Until the leader learns of the failure, the disks that exist are listed, but [they can no longer be attached](new-disk-of-unfinished-recovery-is-attached.md).
