# A restored record at epoch 0 trusted a rebooted owner without waiting

Date: 2027-01-05. Finding: suspicions 5. Status: fixed. Found by the review of 7da652d4.

## How it showed

The machine with the registry and the first owner came back from backups, cut off from the present owner. Both hosts acknowledged writes
(`lab/defects/ownership/record_without_epoch_trusts_old_owner.py`).

## Cause

A record at epoch 0 doubted no owner, although a restored record cannot know that its disk is still new.

## Fix

A roll call doubts every rebooted copy that has won an epoch, whatever the epoch of the record is.

## Test

`a_record_without_an_epoch_waits_for_every_host_if_its_owner_has_rebooted` in `crates/ownership/tests/roll_call.rs`.
The model of roll calls now also begins before the first epoch (`a_disk_is_created_and_moved` and `random_walks_from_before_the_first_epoch`).

## Cost

Such a disk waits for every host, as any other does.

## Attempts to break it

The script and the model were run again, and every way out of a roll call was read for one that leaves a provisional record without an epoch. None was found.
