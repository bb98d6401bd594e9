# An import whose unfinished image was deleted gave an empty disk

Date: 2027-01-09. Found by: independent testing of hosts' reports. Status: fixed.

## How it showed

A clean-up job deleted the half-filled image during `disk import --move`. The command exited 0 and removed the original, and the disk read as zeroes.

## Cause

The agent filled the image through one descriptor, and then made the copy by opening the image's name. A new copy makes an empty image if it finds none.

## Fix

`begin_filling` returns a `FilledFile`, which holds the file open. `create_filled` needs one, and checks before and after it makes the copy that the name leads to that file.
Imports, conversions, clones, thick disks and recoveries all end there. A failed import gives its file back, as before. It costs two `stat` calls.

## Tests

`an_import_fails_if_its_unfinished_image_is_deleted_or_replaced` in lab/acceptance, and the story `import_of_a_vanished_image_gives_an_empty_disk`.
