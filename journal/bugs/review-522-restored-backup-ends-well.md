# `backup end` exited 0 for a backup that a restore had given up

Date: 2027-01-06. Finding: review 522. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

The registry was restored while a backup was open whose name had been used before. The export failed its reads, but `backup end` exited 0
(`lab/defects/backups/restored_backup_ends_well_under_its_old_name.py`).

## Cause

The restored record listed the earlier backup of that name as ended, and ending a backup again succeeds, so that the command can be repeated.

## Fix

A roll call that finds a record outdated marks its ended backups with `may_be_replaced`, and `backup end` is refused for those. They can still be a base, and can be abandoned.
The roll call knows this from a copy that has seen the later record. The owner therefore stores the record's version whenever a backup begins.

## Test

`a_backup_that_a_restore_has_given_up_does_not_end_well_under_a_reused_name` in `lab/acceptance/tests/acceptance/backups/exports.rs`. It failed without the fix.

## Cost

A backup in the registry has one more field, which is left out unless it is set. Beginning a backup takes one more sync on the owner. After a restore that has lost any change to a disk, repeating `backup end` for a backup that had really ended exits 1.
