# A waiver destroys the untouched seed of a forgotten move

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

After `host waive` of a lost owner, the host of the disk's last copy deleted that.

## Cause

A discard was taken back only if its copy's host was up and the move that wanted the seed still existed.

## Fix

It is [that of a move that gives up](move-that-gives-up-destroys-its-untouched-seed.md).

## Test

`a_seed_is_spared_when_its_owner_is_waived` in `crates/controller/tests/api/lost_owners.rs`.

## Cost

A move that goes on after that copies the whole disk, and the stale copy expires as usual.
