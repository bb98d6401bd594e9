# An image that was overwritten while its agent was stopped was served

Date: 2027-01-05. Finding: history 3. Status: partly fixed.

## How it showed

Yesterday's `image.raw` was copied over today's. The owner served it beside a current sync standby, and a move carried it on.

## Cause

Nothing that the agent stored depended on the image's contents.

## Fix

An orderly close stores the time of the image's last write in the file `closed`, which is durably removed before the image is next written. An owner whose image
alone has another time is quarantined, as if that image had been reverted. A replica is compared by hash. The time of change is not used, because `chown` and
`chmod` set it too.

After a crash there is no such proof, because the agent's own writes change the time.

## Test

`an_overwritten_image_or_an_older_imported_file_is_quarantined_for_good` and `an_image_that_nothing_has_written_keeps_its_backlog`, in `crates/volume/tests/parted_images.rs`.

## Cost

Closing a copy takes three more syncs, and opening it two. `touch` on the image of a stopped agent quarantines the copy. `closed` is a new file.

## Attempts to break it

A program that reads a file and puts its times back may round them down. That quarantined a healthy copy, even an imported one. A time that is only rounded now
counts as the same (`an_image_whose_time_was_rounded_down_keeps_its_backlog`).

Two stories stay open. After a kill the overwrite is not noticed. An imported file that is overwritten with plain `cp` cannot be told from one that was edited, so it
is served, and its standby is now given the old data too. Before this fix the standby kept the newer data, although nothing said so.
