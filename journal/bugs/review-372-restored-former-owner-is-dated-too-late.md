# `disk recover` dates a restored former owner by its move

Date: 2027-01-06. Finding: review 372. Status: fixed.

Found by a tester of the fixes for review 290 to 296, in session 2.

## How it shows

A disk moves away, and its old host is restored from an older backup. A disk that is recovered from there has the date of the move, and lacks earlier writes
(`lab/defects/ownership/restored_former_owner_is_dated_by_its_move.py`).

## Cause

`handed_over_at` looks only at the history. It does not compare the epoch that the copy reports with the one at which it handed the disk over.

## Fix

Comparing epochs is not enough, because a backup may be from the epoch that the move ended. A former owner now has the date of its move only if it is in no doubt, or if it has the file `retired`.
It makes that file if it is in no doubt when it becomes stale, so the date outlasts a reboot. Its image must not have been rolled back either. The date is checked again once the new disk
exists, because the first report may be from before the restore.

## Test

`a_former_owner_has_a_date_only_if_its_files_are_from_after_its_move`, in `lab/acceptance/tests/acceptance/returns.rs`. It failed without the fix.

## Cost

A former owner makes one more empty file, and its report has one more field. It has no date if its host rebooted before it made that file, which includes every copy that was retired before the upgrade.
