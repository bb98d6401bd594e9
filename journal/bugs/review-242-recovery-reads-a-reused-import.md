# `disk recover` read an imported file that had been put to another use

Date: 2027-01-06. Finding: review 242. Status: fixed.

Found by a tester of the operator's tools, in session 2.

## How it showed

An imported disk was evacuated, and another image was copied over its file. `disk recover --from` exited 0 with that image's bytes
(`lab/defects/failovers/recover_reads_a_reused_import.py`).

## Cause

A recovery read a stale copy's image as it was. Only a return checked the file, against a final checkpoint, which a plain move does not store.

## Fix

A stale copy stores the inode of its imported file and the time of the last write, in a new file `released`, once it has made its own last write. A recovery compares these before and after
it reads, and fails if they differ. The time of the last change is not used, because libvirt changes a file's owner and label without touching its contents.

That missed a change which was made before the copy learnt that it was stale, and one after which the file got its old time back. [Review 290](review-290-import-is-reused-unseen.md) has since closed both gaps.

## Test

`a_disk_is_recovered_from_its_former_imported_file_unless_that_was_changed` in `lab/acceptance/tests/acceptance/returns.rs`.

## Cost

One more small file in format 4, and its sync, when an imported disk leaves its file. A file that was only touched, or put back from a backup, is refused too. The operator can import a copy of it.
