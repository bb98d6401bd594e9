# A restored registry trusted a backup that had been read from a damaged standby

Date: 2027-01-06. Finding: review 243. Status: fixed.

Found by a tester of the operator's tools, in session 2.

## How it showed

A backup was read from a standby with a damaged block, a verification mended that, and the registry was restored to before the verification. The next incremental backup marked nothing,
so the chain kept the damaged block (`lab/defects/damage/restore_trusts_a_damaged_backup.py`).

## Cause

Only the registry knew that the backup might be damaged. The hosts kept its change record, although nothing would have used it.

## Fix

`DiskRecord::tracked_backups` leaves such a backup out. The owner and a sync standby drop its change record, and a handoff does not pass it on. Without that record every block is marked,
whatever the registry says.

## Test

`a_restored_registry_does_not_trust_a_backup_that_was_read_from_a_damaged_standby` in `lab/acceptance/tests/acceptance/backups/chains.rs`.

## Cost

None.
