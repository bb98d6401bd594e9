# A boot after a failed restore is taken for the rest of that restore

Date: 2027-01-06. Finding: review 812. Status: fixed.

Found by a tester of the fix of review 780, in session 4.

## How it showed

A VM was saved on ash, was restored paused, and migrated to birch. It was saved there, and another hook refused its restore. It was booted, wrote, and migrated back. The memory from ash was then restored again, and its guest wrote version 8 of its files over version 55.

## Cause

`is_restoring` stays set if a restore ends between the hook's two calls. The next boot then keeps the lineage's sources, which the fix of review 645 has it bar.

## Fix

The fix of review 780 was undone, so that defect is open again. [Review 814](review-814-memory-is-restored-twice.md) does the same harm in another way, and is still open.

## Test

Only its story, which fails with that fix and passes without it.

## Cost

Review 780.
