# A command that fills a new disk waits while a second drive hangs

Date: 2027-01-06. Finding: review 700. Status: fixed. Found by the fixer of [review 699](review-699-creation-waits-for-a-second-drive.md), in session 4.

## How it shows

`disk create --from` was still silent after 60 s, while the drive that it filled was frozen. No alert fired, because no guest used that drive. By reading, the same goes for a recovery and for the import of a qcow2 image. Nothing is lost.

## Cause

The controller did not know which drive was being filled, and the agent did not probe that drive. The rule of review 699 does not fit, because a fill may rightly take hours on a sound drive beside one that hangs.

## Fix

The agent reports the drive that it has chosen for each new disk, and probes a drive whose fills have made no progress for a second. If that drive hangs, the command exits 3 and names it. The fill goes on if the drive recovers.

## Test

`a_fill_does_not_wait_for_its_drive_if_that_hangs` in the controller's API tests. Only the story covers the probe, and it fails without that. Neither covers a recovery or a qcow2 image, which report their drives in the same way.

## Cost

A host's report has the new field `filled_drives`. A drive is synced about once a second while its fills wait for their sources.
