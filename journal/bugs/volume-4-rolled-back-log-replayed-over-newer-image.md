# A rolled-back staging log was replayed over a newer imported image

Date: 2027-01-05. Finding: volume 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

The device of `--data` went back to a snapshot, and the image's volume did not. The agent's start made 256 flushed blocks of the file old again.

## Cause

Recovery applied the staged batches whatever the image's sync counter said. The counter alone could not have told it either: it is one ahead of the stored value
after a crash in the middle of a raise, and also after a rollback across one flush.

## Fix

Each new counter is announced durably in the file `counter` before the image gets it. An image with a higher one has *parted* from its logs. So has an imported
image whose directory was put back from a copy. `volume/volume/image_file.rs` then gives the logs up unread, before it raises the counter again. The copy keeps its
position, so that a roll call judges it as before.

That is safe only if every flushed write is in the image itself, so an imported image no longer uses the commit log.

## Test

`logs_that_were_rolled_back_are_never_replayed_over_a_later_flush` takes the snapshot at any operation, and `no_crash_at_any_operation_makes_the_image_look_newer_than_its_logs`
checks for false alarms. Both are in `lab/simulation/tests/reverted_images.rs`. `crates/volume/tests/parted_images.rs` puts a directory back.

## Cost

Each raise of the counter takes one more sync. A tracked imported image on the file system of `--data` waits for the intent log and the image at each flush, instead
of one durable write. During a move, that has [halved the rate](../earlier-performance.md#what-the-fixes-for-correctness-have-cost) of a guest that flushes every write. `counter` is a new file, and a copy without it allows its image to be one ahead.

## Attempts to break it

By reading: no power cut or kill makes an image look newer than its logs, and files without `counter` or `closed` are opened as before. A change of the owner or the
mode of `identity`, or a new hard link to it, looks like a restore. That costs the backlogs, and no flushed write. The exception is an imported image whose
commit log an earlier version left open at a power cut: if its files also look restored, that log is given up unread.
