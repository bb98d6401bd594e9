# An unwritable sector in the state file or the commit log kept a disk from working

Date: 2027-01-05. Finding: review 130. Status: fixed.

Found by the fixer of volume 7 and volume 9, while trying the same fault in other files.

## How it showed

With a sector of `state` that could not be written, the copy could never be opened again. With one in `commits`, its guests were disconnected after every few flushes, with no alert.

## Cause

Both files are written in place, and were used again after each failure.

## Fix

A small file whose store meets a media error is replaced by a new one. For `state` that happens when the copy is opened anew. After any failed flush of its drive, a commit log is filled with zeroes
before its first use. If that fails, the file is [set aside](review-200-unwritable-sector-in-the-intent-log.md), which keeps the sector from being given out again.

## Test

The two tests `a_*_is_moved_off_a_sector_that_cannot_be_written` in `lab/simulation/tests/bad_sectors.rs`, which were seen to fail with the fix switched off.

## Cost

One more write of the commit log's size each time a copy is opened after a failed flush. The file that was set aside stays until the copy is deleted.
