# A backup that was taken while a disk was being created made every controller panic

Date: 2027-01-05. Finding: ownership 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

The registry was restored from such a backup while the host to which the disk had since moved was down. After `host waive`, every controller aborted at each start
(`lab/defects/backups/backup_during_creation_crashes_controller.py`).

## Cause

The roll call tried to keep the stale first owner of a record at epoch 0. The rules refuse that, because an agent would create its replacement as an empty disk.

## Fix

A roll call that confirms no owner gives a record at epoch 0 the first epoch and an owner that does not exist, before it does anything else. So no provisional
record has epoch 0. The true owner takes the disk with its proof when it reports.

## Test

`a_record_without_an_epoch_gets_one_before_it_becomes_provisional` in `crates/ownership/tests/roll_call.rs`.
The model of roll calls now also begins before the first epoch (`a_disk_is_created_and_moved` and `random_walks_from_before_the_first_epoch`).

## Cost

None.

## Attempts to break it

The script and the model were run again, and every way out of a roll call was read for one that leaves a provisional record without an epoch. None was found.
