# A protected VM lost its last common point when a promoted disk moved again

Date: 2027-01-06. Finding: review 112. Status: fixed.
Found by the fixer of [history 4](history-4-move-to-standbys-destroys-common-point.md), as the remainder of that fix.

## How it showed

One disk of a protected VM was handed to its async standby and then handed back, while the VM stayed apart. After the owner's death, `vm recover` found no common point.

## Cause

The promoted copy's pins stayed in its directory. That directory was deleted when the image passed to the next standby, when the image seeded another copy, or when the stale copy expired.

## Fix

- **A former owner's pins pass to its successor with the image** (`CopyStore::create_successor`). An undo file depends only on the image, and the successor saves old blocks for it like any standby. The renames are repeated after a crash.
  A successor that cannot trust the image has no recovery point, and so discards the pins.
- **A stale copy that may hold such pins neither expires nor seeds another copy** until the disk's standby has a common point again (`assess::may_hold_last_common_point`). A seed is overwritten in place, so it could not keep them.
- **`vm recover` prefers the copy that has pins** if a host has several copies of a disk.

## Test

`the_last_common_point_survives_when_a_promoted_disk_is_handed_back` and `the_last_common_point_survives_when_a_promoted_disk_leaves_and_returns`, in the acceptance module `common_points`. Both fail without the fix.

## Cost

While the VM has no new common point, the stale copy keeps its space, and a move back to its host copies the whole disk. An operator can still discard it. The formats are the same.
