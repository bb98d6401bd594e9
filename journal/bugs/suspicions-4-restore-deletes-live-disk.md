# After a restore, the leader deleted a live disk as a failed creation

Date: 2027-01-05. Finding: suspicions 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

The backup was from the time of the creation, the first host was down, and the owner was waived. The disk vanished (`lab/defects/registry/restore_deletes_a_live_disk.py`).

## Cause

The record was provisional at epoch 0 for one round, and the planner took it for a new disk whose host had gone down.

## Fix

A roll call that confirms no owner gives a record at epoch 0 the first epoch and an owner that does not exist, before it does anything else. So no provisional
record has epoch 0. The true owner takes the disk with its proof when it reports. The planner also leaves alone a provisional record that an earlier build has stored, and any disk of which a copy can prove a grant.

## Test

`a_record_without_an_epoch_gets_one_before_it_becomes_provisional` in `crates/ownership/tests/roll_call.rs`.
The model of roll calls now also begins before the first epoch (`a_disk_is_created_and_moved` and `random_walks_from_before_the_first_epoch`).

## Cost

None.

## Attempts to break it

The script and the model were run again, and every way out of a roll call was read for one that leaves a provisional record without an epoch. None was found.
