# An old recovery lets a deletion destroy the last copy

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A recovery was rehearsed from a standby, which was later promoted and written. When the disk's next owner was lost, `disk delete` destroyed that copy.

## Cause

A copy counted as given up if any disk had ever been recovered from its id.

## Fix

That exception is gone. It also took the recovered disk to be sound without asking.

## Test

`a_deletion_keeps_a_copy_that_was_recovered_before_its_last_writes` in `crates/controller/tests/api/lost_owners.rs`.

## Cost

After a recovery from a stale copy and the deletion of its disk, that copy is kept until `disk discard-copy`.
