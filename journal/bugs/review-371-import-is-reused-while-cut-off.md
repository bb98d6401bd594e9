# `disk recover` reads an imported file that was reused before its running agent knew

Date: 2027-01-06. Finding: review 371. Status: fixed.

Found by a tester of the fixes for review 290 to 296, in session 2.

## How it shows

A disk leaves its imported file while the agent is cut off or slow, and the operator reuses the file. `disk recover --from` exits 0 with the new bytes
(`lab/defects/failovers/recover_reads_an_import_that_was_left_while_cut_off.py`).

## Cause

The fix of review 290 trusts any copy that was open when the disk left. But `release_import` describes the file only when the copy has learnt and stored that it is stale, which may be after the change.

## Fix

An imported file is watched whenever its copy is not serving guests, which is whenever the disk can leave unnoticed (`volume/storage/local/edit_watch.rs`). That is from the copy's opening, and from the drain of a handoff.
The agent notes the file's time of change after each run of its own changes, and compares it before the next. A standby's late write therefore does not hide an edit.

A file that was edited, or was not watched, is refused as a source. It gets no final checkpoint either. That checkpoint had the same gap, so a return would have overwritten the reused file.

An edit is missed if it begins and ends while one of the agent's own writes to the file is under way, or within the same step of the file system's clock. The disk has not been given up by that copy then, so it is an edit of a live copy.

## Test

`an_imported_file_counts_as_reused_if_it_was_edited_before_its_copy_learnt_that_it_is_stale`, in `crates/volume/tests/parted_images.rs`. It failed without the fix.

## Cost

A handoff from an imported file makes one more `fstat`, and a standby in such a file makes two for each run of writes. A change of the owner or the mode of that standby's file counts as an edit.
A later `disk recover --from` then says to import a copy, and a return fills a new image.
