# A leftover `filling` has a complete disk deleted

Date: 2027-01-06. Finding: review 370. Status: open.

Found by a tester of the fixes for review 290 to 296, in session 2.

## How it shows

A data directory is copied in two passes that delete no files, the first while a disk is being filled. The agent deletes that disk's only copy when it starts on the new directory
(`lab/defects/testers/leftover_mark_deletes_a_complete_disk.py`).

## Cause

The fix of review 292 deletes every directory that has the file `filling`. `delete_half_filled` does not look for an identity, which only a complete copy has.

## Fix

None has been tried. The story is expected to fail.
