# A standby whose image had been cut short was promoted

Date: 2027-01-06. Finding: review 282. Status: fixed.

Found by a tester, in session 2.

## How it showed

Another program truncated a standby's image while its agent ran. The part that was cut off held only zeroes, so `disk verify` passed, and the standby was promoted. At its agent's next
restart the image was refused as too short, and the disk was unavailable.

## Cause

The file's length was checked only when the copy was opened. What lies past the end of a file reads as zeroes.

## Fix

A replica checks the length before each comparison, and before it asks for an epoch, which every promotion, failover and move needs. An image that is too short fails like one whose sync has failed.

## Test

`a_replica_whose_image_was_cut_short_cannot_ask_for_the_disk`, in `crates/volume/tests/parted_images.rs`, fails without the fix. The story covers the verification.

## Cost

One `fstat` for each frame of hashes, and one in a handoff. A file that a later write has made long enough again is like any image that is edited while its agent runs, and only a verification shows what it has lost.
