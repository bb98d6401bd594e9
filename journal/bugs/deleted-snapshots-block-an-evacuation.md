# Deleting snapshots on a full host locked the others

Date: 2027-01-10. Status: fixed.

## How it showed

After 24 deletions on a full drive no snapshot opened, nothing was freed, and the evacuation never ended. Found by two models, testing snapshots and limits.

## Cause

No merge could run without free space, and every layer that waited for one counted against the limit on readers.

## Fix

A merge needs one batch of room, which the reserve lends. Only layers with readers count against that limit, and only for pins.

## Test

`many_deleted_snapshots_that_wait_for_their_merge_lock_no_other` and `deleting_snapshots_frees_room_on_a_full_drive` in `lab/simulation/tests/snapshots/shared_drive.rs`.

## Cost

None.
