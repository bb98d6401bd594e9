# An alert told the operator to delete the only healthy copy

Date: 2027-01-06. Finding: review 322. Status: fixed. Found by a tester of the fix of review 233, in session 2.

## How it showed

An owner lost power, and came back with a full file system or a sector that could not be written. It could not store the writes that it took back. The alert said that it could not read from the standby, and to run `standby remove`, which deletes the standby's copy.

## Cause

The advice was the same for every error, also for those of the owner's own storage.

## Fix

For such an error the alert names the owner's storage, and says to free space or repair it. Otherwise the operator is to save the standby's data with `disk recover` before removing it.

Passing over the refused blocks would keep the disk up. But it would silently undo a flushed write if the storage had been rolled back, and an operator should decide that.

## Test

`reverted_devices::an_owner_with_no_room_for_the_writes_it_takes_back_says_to_save_the_standby` in `lab/acceptance`. It failed without the fix.

## Cost

None. The disk is down until the storage takes the writes or an operator acts, which is a cost of [ownership 13](ownership-13-last-flush-undone-on-standby.md).
