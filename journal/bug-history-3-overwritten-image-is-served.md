# An image that was overwritten while its agent was stopped was served

Date: 2027-01-05. Finding: history 3. Status: fixed for an orderly stop.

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
