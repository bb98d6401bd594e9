# A restored registry lets a kept copy expire

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The registry was restored while a kept copy's host was down. The record replaced that copy as a standby and let it expire, and its host deleted it on its return.

## Cause

A copy notes that it has been kept, but `DiskRecord::overlooks`, by which a host spares a copy, did not ask for that note.

## Fix

`overlooks` takes the note, so the host spares the copy and a roll call keeps it again.

## Tests

crates/ownership/tests/record.rs checks `overlooks`. The story is `restored_registry_lets_a_kept_copy_expire`.

## Cost

Such a copy takes space until an operator discards it.
