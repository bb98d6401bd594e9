# An imported image that QEMU had written kept its change records

Date: 2027-01-05. Finding: exports 9. Status: fixed. Found by the review of 7da652d4.

## How it showed

QEMU wrote to the file while the agent was stopped. The next incremental backup listed no change, and its chain restored wrongly.

## Cause

The agent stored nothing about the refused lock, and did not look at the time of the file's last write.

## Fix

An imported file that QEMU has open for writing, or that has been written since [an orderly close](history-3-overwritten-image-is-served.md), has
[parted from its logs](volume-4-rolled-back-log-replayed-over-newer-image.md). The disk serves what the file has, with no change record and no backlog.

## Test

`an_imported_file_that_was_edited_serves_without_its_backlog`, in `crates/volume/tests/parted_images.rs`.

## Cost

Guests that were connected are disconnected, replicas are compared by hash, and the next backup is a full one.

## Attempts to break it

A time that was only rounded down counted as an edit or a restore, and no longer does. An overwrite with older contents counts as an edit, which is an open story of
[history 3](history-3-overwritten-image-is-served.md).
