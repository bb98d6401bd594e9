# A leftover `filling` has a complete disk deleted

Date: 2027-01-06. Finding: review 370. Status: fixed.

Found by a tester of the fixes for review 290 to 296, in session 2.

## How it shows

A data directory is copied in two passes that delete no files, the first while a disk is being filled. The agent deletes that disk's only copy when it starts on the new directory
(`lab/defects/hosts/leftover_mark_deletes_a_complete_disk.py`).

## Cause

The fix of review 292 deleted every directory that has the file `filling`. `delete_half_filled` did not look for an identity, which only a complete copy has.

## Fix

A directory that has an identity is never deleted for that file. Only the file is removed.

## Test

`a_complete_copy_is_kept_although_it_has_the_mark_of_a_half_filled_one` in `templates.rs`. It failed without the fix.

## Cost

None.
