# A file system that refused the sync counter hid the revert of an imported image

Date: 2027-01-05. Finding: history 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

A full XFS refused to change the attribute. After a revert of that volume the owner served old data, beside a current sync standby that had the write.
Suspicions 8 is the same on a file system without extended attributes.

## Cause

A refusal counted as success, and nothing was stored.

## Fix

While the counter is refused, each raise makes the time of the image's last write durable, and stores it in the file `counter`. An image with an earlier time was
rolled back. A clock that is set back just before a crash can cause a false alarm, but no wrong answer.

On a file system that does not keep that time either, [samples of the last writes](history-3-overwritten-image-is-served.md) show the revert.

## Test

`a_flush_is_never_undone_without_notice_although_the_counter_is_refused`, in `lab/simulation/tests/reverted_images.rs`.

## Cost

A raise that is refused now takes two syncs, where it took none.

## Attempts to break it

A time that a program had rounded down to a microsecond counted as a rollback. That is mended together with [history 3](history-3-overwritten-image-is-served.md).
A clock that is set back just before a crash can still quarantine the copy.
