# Two disks of one name could give their guests the same mark

Date: 2027-01-06. Finding: review 434. Status: fixed. Found by the fixer of review 184, by reading, and reproduced in session 3.

## How it showed

The story makes and deletes a disk of one name until it has the mark of an earlier one, which took 266 disks. The saved guest of that earlier disk was resumed, and overwrote the new one.

## Cause

The mark in a guest's rings has 8,191 values, and [depended on the disk's random id](review-184-saved-guest-writes-namesake-disk.md).

## Fix

A deleted disk's tombstone keeps its name, and the place where its marks ended. The controller chooses the last bits of a new disk's id so that its marks go on from there
(`device/marks.rs`, `disks/new_disks.rs`). The guests of a name's disks are thus kept apart as those of one disk are.

## Test

`the_marks_of_a_disks_guests_follow_those_of_a_deleted_namesake` in the controller's API tests, which was seen to fail without the fix.
The story had never reached its 400th disk, and ran out of descriptors on the way. It now closes one more for each guest, and is otherwise unchanged.

## Cost

A tombstone has one more field, in the unreleased version 9, and the controller keeps an index of those. The marks still run out, and a tombstone can be forgotten. That is open as
[review 570](review-570-marks-run-out.md).
