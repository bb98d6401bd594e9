# A restore forgets a disk whose only copy cannot be opened

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A disk was newer than the registry's backup, and its `state` file was damaged. It was in no list after the restore, and its host was called safe.

## Cause

A copy that cannot be opened is reported as missing, and no record was made for missing copies.

## Fix

Such a copy gets a record, whose owner is unknown until the copy opens.

## Tests

The story is `restore_forgets_a_disk_whose_copy_cannot_be_opened`.

## Cost

The registry gets a record for each such copy, and its host is no longer called safe.
