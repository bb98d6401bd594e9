# A restore discards the last copy that had been spared

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A restored registry brought a discard back, and the agent deleted the disk's last copy.

## Cause

The roll call left the discard in the provisional record.

## Fix

It is [that of a move that gives up](move-that-gives-up-destroys-its-untouched-seed.md).

## Test

`a_seed_is_spared_when_its_owner_is_waived` in `crates/controller/tests/api/lost_owners.rs`.

## Cost

Nothing.
