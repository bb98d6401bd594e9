# A snapshot was given up before a stale copy

Date: 2027-01-10. Status: fixed.

## How it showed

Overwriting 200 MiB destroyed a snapshot, while a stale copy of 300 MiB stayed. Found by a model, testing snapshots.

## Cause

Only a backup's save waited for stale copies, and a snapshot's growth did not count as a reason to ask for their space.

## Fix

A drive has one order of who gives way. A write that is refused for its old blocks waits for stale copies as any other does.

## Test

`a_stale_copy_gives_way_first_and_then_a_view_and_then_another_disks_backup` in `lab/simulation/tests/snapshots/shared_drive.rs`.

## Cost

A write into a hole may wait up to 10 s for a stale copy before a backup is given up. See [the design](../room-for-snapshots.md).
