# A deleted disk served again after a rollback

Date: 2027-01-05. Finding: ownership 20. Status: fixed if another host had a copy, and open as review 121 otherwise. Found by the review of 7da652d4.

## How it showed

A disk with a standby was deleted, and the machine with the controller and the owner booted from a snapshot. The disk served again with no alert.

## Cause

The standby's host kept no trace of the deletion.

## Fix

The orders that carry a deleted record also carry a keyed hash of that deletion and its generation. The host stores the last 64 in `deletions.json`, and lists them in its full reports. If a record that is in doubt
has not been confirmed since such a deletion, and some copy could serve, the disk waits for an operator.

The disk is not deleted again by itself, because that would destroy data on the word of a list. A record that was confirmed while the witness was away stands, because it may have been in use since.

## Test

`a_deleted_disk_that_comes_back_waits_for_an_operator_once`, which failed with the fix switched off, and `a_host_cannot_invent_a_deletion`, in `crates/controller/tests/api/reminders.rs`.

## Cost

Each host has one more file. Orders and reports have a new field, which adds up to 7 kB to a full report.

## What remains

If no other host had a copy, everything that knew of the deletion has gone back, and the survivors see an ordinary reboot. Telling other hosts of every deletion would only move the limit, since a fleet deletes
far more disks between two snapshots than a report can list, and a cluster may have no other host that is up. Making the disk wait after every such reboot would stop every disk without a replica on a machine that also has the registry. No write is lost: the disk has the data that it had at the snapshot.
