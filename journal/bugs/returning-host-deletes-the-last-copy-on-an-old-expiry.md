# A returning host deletes the last copy on an old expiry

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A stale copy expired while its host was off. The owner was then lost, and that host deleted the disk's last copy as it booted.

## Cause

A discard was taken back only if its copy's host was up and the move that wanted the seed still existed.

## Fix

It is [that of a move that gives up](move-that-gives-up-destroys-its-untouched-seed.md).

## Test

`a_seed_on_a_silent_host_is_spared_when_the_owner_goes_down` in `crates/controller/tests/api/lost_owners.rs`.

## Cost

A move that goes on after that copies the whole disk, and the stale copy expires as usual.
