# An agent's start wrote old data into an imported file

Date: 2027-01-05. Finding: volume 5. Status: fixed. Found by the review of 7da652d4.

## How it showed

A disk was moved away, the agent was stopped, and the operator reused the file. The next start overwrote dozens of its blocks. For an owner, it undid what QEMU
had written meanwhile.

## Cause

Recovery applied the last two batches again even if the intent log said that they were durable in the image. A stale copy also kept its logs.

## Fix

Recovery skips the batches that the log shows to be durable. A copy stops tracking when it becomes stale. If a crash comes first, a stale copy whose image is
imported gives its logs up unread when it is next opened.

## Test

`a_batch_that_is_durable_in_the_image_is_not_applied_again` and `a_stale_copy_replays_nothing_into_an_imported_file`, in `crates/volume/tests/parted_images.rs`.

## Cost

An imported file that is killed in the instant at which it becomes stale may lack its last unflushed writes, which only `disk recover` could have read.

## Attempts to break it

By reading: a batch is skipped only after a `Synced` entry, which follows a sync of the image, and a stale copy's image is synced before it is passed on. No hole was found.
