# A failed attempt to open a copy hid an edit of its imported file

Date: 2027-01-06. Finding: review 350. Status: fixed.

Found by the tester of the fix for review 281, in session 2.

## How it showed

An idle agent was killed. Its imported file was renamed and edited, and was put back after the agent had started again. The standby was shown as current without the edit, and a promotion changed the disk back.

## Cause

[An edit is noticed](new-edit-of-imported-file-misses-standby.md) if the image is newer than anything that the agent wrote. That included the state file, because a resize changed the image and
that file but not the intent log. Every attempt to open the copy rewrites the state file, even one that then fails.

## Fix

Only the intent log's time counts, and a resize of an imported disk writes to that log.

## Test

`a_failed_attempt_to_open_a_copy_hides_no_edit_of_its_imported_file`, in `crates/volume/tests/parted_images.rs`, fails without the fix. `an_imported_file_that_has_grown_keeps_its_backlog_after_a_kill` covers the resize.

## Cost

A resize of a tracked imported disk takes one more sync.
