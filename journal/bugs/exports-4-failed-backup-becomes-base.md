# A backup that had failed became the base for its name

Date: 2027-01-05. Finding: exports 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

A site takes a weekly backup named `full`, and daily ones with `--since full`. If one `full` was given up, or was abandoned and begun again, the next daily backup marked only the changes since the
failed one, of which the site had no copy. A restore then lacked flushed writes. A second `backup end` of the backup that was given up exited 0.

## Cause

`backup end` stored a backup as ended whatever its check had found. An open backup was a base too unless it was known to reuse a name, and abandoning a backup erased that knowledge.

## Fix

Only a backup that has ended well is a base, whatever its name. One that lost an export is stored as `GivenUp`, on all the disks that were ended together, and every later `backup end` exits 1.
An outcome never changes.

## Test

`only_a_backup_that_has_ended_well_is_a_base` in `crates/ownership/src/backups.rs`, `backups::exports::a_backup_that_has_failed_is_no_base_and_never_ends_well` in `lab/acceptance`, and
`lab/defects/backups/failed_backup_becomes_base.py`.

Three older tests expected an exact bitmap since a backup that was still open. They now end that backup first, and expect the same bitmaps.

## Cost

A backup whose `--since` names one that is still open, or that was given up, now marks every block. A disk's record has the new state `GivenUp`, which `backup list` shows as `given_up`. Its field
`reuses_name` is still read, but is no longer used.

## Attempts to break it

A repeated `backup end`, two at once, a lost answer, an abandoned backup and a restored record were followed through the code. Each ends with the right base or with every block marked. A failed backup that an earlier
build has stored as ended cannot be told from a good one. The three older tests keep their exact bitmaps, and still have two exports open at once.
