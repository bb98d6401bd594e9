# `disk create` never ended while a second drive hung

Date: 2027-01-06. Finding: review 699. Status: fixed, and for fills as [review 700](review-700-fill-waits-for-a-second-drive.md). Found by the fixer of [review 444](review-444-commands-wait-for-a-hung-drive.md), by reading, and reproduced in session 4.

## How it showed

A host's second drive was frozen just before the host chose it for a new disk. `drive_unavailable` fired, and the command was still silent after 60 s.

## Cause

A copy that is not open names no drive, so only its host's `--data` was considered.

## Fix

An empty or imported disk opens at once on a sound drive. If it is not open after 3 s, any drive of its host that hangs ends the wait. As in review 444, that is no refusal, and the command exits 3.

## Test

`a_creation_does_not_wait_for_a_second_drive_that_hangs` in the controller's API tests, which was seen to fail without the fix.

## Cost

If one drive hangs and the creation is very slow on another, the command may exit 3 and name the wrong drive.
