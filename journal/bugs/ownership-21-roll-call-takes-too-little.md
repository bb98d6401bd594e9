# After a restore, a standby was stuck at another size, and `disk show` gave a wrong path

Date: 2027-01-05. Finding: ownership 21. Status: fixed. Found by the review of 7da652d4.

## How it showed

A resize had reached only the standby (`lab/defects/standbys/restore_leaves_standby_of_another_size.py`). An imported disk had returned to its file
(`lab/defects/reports/restore_shows_a_wrong_path.py`).

## Cause

The roll call ignored the sizes of a sound owner's replicas, and took the origin from an owner only if the disk had been written off.

## Fix

A replica that is larger than the record is retired and seeded anew, once the owner serves and does not list it as in sync. Taking its size would let a standby's host grow the
disk. A record that gets a new owner takes that owner's imported path.

## Test

`a_standby_that_is_larger_than_its_disk_starts_over` in `crates/ownership/tests/roll_call.rs`, and
`a_restored_record_learns_that_its_owner_uses_an_imported_file` in `crates/controller/tests/api/restores.rs`.

## Cost

Such a standby has no recovery point until it has been seeded.

## Attempts to break it

The scripts were run again, and the change was read. Nothing was found.
