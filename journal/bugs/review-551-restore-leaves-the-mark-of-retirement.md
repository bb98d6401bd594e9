# A restore over a former owner's files left its date in force

Date: 2027-01-06. Finding: review 551. Status: fixed. Found by a tester of the fix of review 372, in session 3.

## How it showed

A disk moved away, and an older backup of its host was unpacked over the data directory. `disk recover --from` dated that copy by the move, although it lacked a write that had been flushed 5 s earlier. Putting back only the image did the same.

## Cause

Such a restore deletes nothing, so the empty file `retired` stayed beside the older image.

## Fix

`retired` now has the time of the image's last write. If the image has another when the copy is opened, the file is removed and the copy is in doubt for good, so it has no date.

## Test

`a_former_owner_is_no_longer_whole_once_an_older_image_has_been_put_back`, in `crates/volume/tests/parted_images.rs`. It failed without the fix.

## Cost

A former owner syncs its image once more. It loses its date if its files are restored without their times.
