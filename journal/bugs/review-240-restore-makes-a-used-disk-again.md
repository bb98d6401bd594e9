# A restore made a used disk again, or deleted its siblings

Date: 2027-01-06. Finding: review 240 and review 241. Status: fixed.

Found by a tester of the operator's tools, in session 2.

## How it showed

The registry was backed up while a disk was being made, and was restored after that disk had been used and its copy had gone.

- The disk was one of a `vm recover`, and had been deleted. Making it again failed, so the leader deleted the VM's other disk with its flushed writes
  (`lab/defects/failovers/restore_deletes_a_recovered_disk.py`).
- The disk came from a template, and its host had lost its storage. It was copied again and served, with no alert
  (`lab/defects/backups/restore_makes_a_used_disk_anew.py`).

## Cause

A roll call confirmed a record at epoch 0 if no host had any data of the disk. But a disk that was used and then lost or deleted looks just the same.

## Fix

Such a record is confirmed only if its host shows that the creation is unfinished: it has the first copy, with no epoch, or its agent still holds the record at epoch 0.
An agent keeps records only in memory, and now lists every such disk in its report's `fillings`, whatever the disk is made from. So a long copy or recovery goes on through a
restart of the controllers. Otherwise the record gets an owner that does not exist, as it already did when a host was waived. It is then neither made again nor taken for a failed
creation, and `copy_missing` names it.

## Test

`a_disk_that_is_uninitialized_in_the_backup_is_not_made_again_though_no_copy_is_left` in `crates/controller/tests/api/restores.rs`, and
`a_record_without_an_epoch_stands_only_if_its_host_shows_that_the_creation_is_unfinished` in `crates/ownership/tests/roll_call.rs`.

The model of roll calls required that such a disk be served after any cold start without a rollback. No roll call can both do that and notice a rolled-back registry whose disk is gone,
because the answers are the same. The model now lets a disk stay down if no epoch was ever known and no host has a copy, and is otherwise as strict as before.

## Cost

A creation does not go on after a cold start of the registry if its host had not heard of it yet, or if its agent has restarted too. Its command has exited 3, and the operator deletes
the disk and makes it again. If it was part of `vm recover`, the VM's other disks stay until they are deleted too. An agent of the previous version reports only templates and conversions,
so a recovery on its host does not outlast a cold start either. [Review 292](review-292-half-filled-image-is-never-deleted.md) and [review 293](review-293-restart-fails-an-adoption.md) came of this.
