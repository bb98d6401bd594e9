# The example restored a backup that had been cut short

Date: 2027-01-06. Finding: review 470. Status: fixed. Found by a tester of the operator's tools, in session 3.

## How it showed

`qcow2-backup take` was stopped by SIGTERM. A restore of that backup by its name exited 0, with zeroes in place of the data that had not been copied. The backup also stayed open on the disk.

## Cause

The script wrote under the backup's final name, and cleaned up only after an exception.

## Fix

A backup is written to `NAME.part`, and renamed once `backup end` has succeeded. A restore refuses such a directory. SIGTERM now abandons the backup, and after a kill or a power cut the next `take` does.

## Test

`a_backup_that_was_killed_is_not_restored_and_the_next_one_clears_it_away` in the acceptance tests. It failed without the fix.

## Cost

Two runs of `take` on one directory now run one after the other. A half-written backup that an earlier version has left is not recognised.
