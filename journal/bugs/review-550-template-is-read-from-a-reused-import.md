# A template was copied from an imported file that a failover had left

Date: 2027-01-06. Finding: review 550. Status: fixed. Found by a tester of the fix of review 420, in session 3.

## How it showed

An imported disk was being copied with `disk create --from`. Its owner lost the controller, and the disk failed over. The operator overwrote the file, and the command exited 0 with a mix of both.

## Cause

[The file's watch](review-420-backup-reads-a-reused-import.md) is off while a copy serves guests, and an owner that has not heard of its failover still believes that it does.

## Fix

Once an imported template has been read, the new disk's host asks the registry whether the copy that it has read is still the owner. If not, it starts again from the new owner.

The export of a backup can give the other bytes in the same case, but `backup end` then fails, as it does for any export whose host is down or no longer has that copy.

## Test

`a_copy_takes_nothing_from_an_imported_file_that_was_reused_after_a_failover` in the acceptance tests. It failed without the fix.

## Cost

The copy of an imported template makes one more request. It is made twice if the template changes owners meanwhile, even by an orderly move, and it fails if the template is deleted before it has been read.
