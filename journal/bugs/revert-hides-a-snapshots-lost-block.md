# A revert hid that its snapshot had lost a block

Date: 2027-01-10. Status: fixed.

## How it showed

A revert took a damaged block from a stale copy, and no alert fired. That copy then expired with the only whole snapshot. Found by a model that tested [the fix which fetches such blocks](revert-without-room-or-a-block.md).

## Cause

Only a snapshot's transfer noted the damage that it met.

## Fix

A revert notes it too, before it asks any other copy. An export's failed read still does not.
The alert does not keep the stale copy, which is the open defect `stale-copy-with-the-only-whole-snapshot-expires`.

## Test

`revert_hides_a_snapshots_lost_block.py`.

## Cost

None.
