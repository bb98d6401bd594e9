# A stale copy did not give way to a recovery or a backup

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

`disk recover` failed for lack of space, and an open backup was given up, beside a stale copy that could have gone.

## Cause

Both write on threads of their own, which had no way to ask for a stale copy's space.

## Fix

The drive's reserve, which every volume knows, can now ask for it. A guest's write under a backup may wait up to 10 s for that, as it does on a full drive.

## Test

`capacity::a_stale_copy_gives_way_to_a_recovery_and_to_a_backup`.

## Cost

A guest's write under a backup may wait up to 10 s, and a return to the deleted stale copy's host sends the whole disk.
