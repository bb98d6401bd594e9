# Deleting a snapshot destroyed another

Date: 2027-01-10. Status: fixed.

## How it showed

A merge that did not fit filled the drive every two seconds. A write at such a moment destroyed a snapshot, even another disk's. Found by two models, testing snapshots and limits.

## Cause

A merge freed nothing before its end.

## Fix

Each batch is punched out of the deleted layer once the stored list says that the earlier one has it. A reader that meets a punched block looks its place up again.

## Test

`deleting_snapshots_frees_room_on_a_full_drive` and `a_reader_sees_its_snapshot_between_any_two_operations_of_a_merge_on_a_full_drive` in `lab/simulation/tests/snapshots/shared_drive.rs`.

## Cost

Two more syncs for each 16 MiB of a merge.
