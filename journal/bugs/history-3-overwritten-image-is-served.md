# An image that was overwritten while its agent was stopped was served

Date: 2027-01-05. Findings: history 3 and suspicions 8. Status: fixed for tracked disks. Review 141 is about the others.

Found by the review of 7da652d4.

## How it showed

Yesterday's `image.raw` was copied over today's. The owner served it beside a current sync standby, and a move carried it on.

## Cause

Nothing that the agent stored depended on the image's contents.

## Fix

An orderly close stores the time of the image's last write in the file `closed`, which is durably removed before the image is next written. An owner whose image
alone has another time is quarantined, as if that image had been reverted. A replica is compared by hash. The time of change is not used, because `chown` and
`chmod` set it too.

That time proves nothing after a crash, after a plain `cp` over an imported file, or on a file system that keeps none. So the intent log also has *samples*, which are checksums
of up to four of the latest durable writes (`volume/tracking/samples.rs`). Nothing reaches a tracked image before a log lists its blocks, so the image must hold each sample until a
later batch overwrites it. An owner whose image does not is quarantined before anything is replayed. A sync standby then rebuilds it, and no standby is overwritten.

## Test

`an_overwritten_image_or_an_older_imported_file_is_quarantined_for_good` and `an_image_that_nothing_has_written_keeps_its_backlog`, in `crates/volume/tests/parted_images.rs`.
`an_image_that_lacks_a_durable_write_is_quarantined_for_good` is there too, and failed with the samples switched off. `an_imported_file_that_was_edited_serves_without_its_backlog` used
to overwrite the guest's only write, which is the story `imported`. Its guest now writes another block.

## Cost

Closing a copy takes three more syncs, and opening it two. `touch` on the image of a stopped agent quarantines the copy. `closed` is a new file.

The samples cost a checksum of 4 KiB for each batch and no sync, and an owner reads its intent log twice when it is opened. `Samples` is a new entry of that log. An operator's edit that
overwrites a sample now quarantines a tracked imported disk, and so does a drive that silently damages one.

## Attempts to break it

A program that reads a file and puts its times back may round them down. That quarantined a healthy copy, even an imported one. A time that is only rounded now
counts as the same (`an_image_whose_time_was_rounded_down_keeps_its_backlog`).

## What is left

A disk with no replica and no backup has no log, and is the subject of [review 141](review-141-untracked-image-is-overwritten.md). A tracked owner also has no sample until one of its own writes is durable, or while the guest is rewriting all four.
