# The example's backup was corrupt if its volume failed a flush

Date: 2027-01-06. Finding: review 186. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

The backups lay on a thin volume whose pool ran out. `take` exited 0, and that backup and all later ones restored to wrong data.

## Cause

`qemu-io` flushed only as it closed the file, and does not report that in its exit code. It had then heard the kernel's error, so the script's own sync succeeded.

## Fix

The script opens each file before QEMU's tools do, and syncs that descriptor, which hears of every failed write. It also asks `qemu-io` for a flush, and checks a full backup's tables.

## Test

`a_backup_whose_file_could_not_be_flushed_fails_and_is_not_the_latest` in `backups/chains.rs`.

## Cost

A full backup's tables are read once more.
