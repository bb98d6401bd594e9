# A bad sector in a deleted snapshot locked all others

Date: 2027-01-10. Status: fixed.

## How it showed

One bad sector stopped every merge. After 24 more backups no snapshot opened. Found by a model, testing snapshots.

## Cause

A merge failed on the sector, and the first unwanted layer was always tried first.

## Fix

The other merges go on without a layer that fails. Once its block has been unreadable for 25 s, one that fails the same checksum takes its place.

## Test

`a_bad_sector_in_a_deleted_snapshot_costs_the_others_only_that_block` in `lab/simulation/tests/snapshots/shared_drive.rs`.

## Cost

None.
