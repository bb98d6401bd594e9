# A relocation makes a thick disk thin

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

The new image had only its data while it was copied. A neighbour took the rest, and the guest got ENOSPC.

## Cause

Thickness was guessed from the image's space, and the draft did not know of it. So it punched every part that the guest had never written.

## Fix

The copy's notes say whether it is thick, and a draft that has been given its blocks frees none. Its writes need no room either, so it completes on a drive that has filled.

## Test

`the_draft_of_a_thick_image_keeps_its_blocks_while_its_drive_fills` in `crates/volume/tests/full_file_systems.rs`.

## Cost

Nothing.
