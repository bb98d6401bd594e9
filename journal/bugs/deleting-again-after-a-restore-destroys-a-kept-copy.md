# Deleting a disk again after a restore destroys a kept copy

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A restored registry had forgotten a kept copy, whose host was down. The disk was deleted again, and its tombstone deleted that copy later.

## Cause

`Tombstone::covers` ignored the copy's own note that it is kept.

## Fix

No tombstone covers such a copy, unless it was the last owner. The deleted record comes back to keep it. So does one for a discarded copy that a snapshot of its host brings back.

## Tests

The story is `deleting_again_after_a_restore_destroys_a_kept_copy`.

## Cost

Such a copy takes space until an operator discards it, and its disk's record comes back.
