# An open backup read an imported file that had been put to another use

Date: 2027-01-06. Finding: review 420. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

An imported disk moved away while a backup was open, and the operator copied another image over the file. The export gave that image's bytes, and `backup end` exited 0.
`disk create --from` did the same if its template moved away during the copy.

## Cause

A former owner goes on serving its snapshots from the file. Only `disk recover` asked whether the file had been changed.

## Fix

Every read of a snapshot now ends by asking [the file's watch](review-371-import-is-reused-while-cut-off.md) whether another program has changed it since the snapshot was opened. If so, the snapshot is given up.
That covers backups, copies of templates and the readers of a standby.

## Test

`a_snapshot_is_given_up_once_its_imported_file_has_been_reused`, in `crates/volume/tests/parted_images.rs`. It failed without the fix.

## Cost

Each read of such a snapshot makes one `fstat`. A change of the file's owner or mode gives the snapshot up too.
