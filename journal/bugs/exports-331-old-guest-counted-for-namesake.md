# The guest of a deleted disk is reported as a failing guest of a new disk of that name, or keeps that from being deleted

Date: 2027-01-06. Finding: review 331. Status: fixed.

## How it showed

A disk was deleted under its guest, and its name was used again. `disk show` and `guest_failing` said that the new disk's healthy VM got only errors, and should be restarted.
If the old guest's host had no part in the new disk, `disk delete` refused that disk as being in use.

Found by a tester of the fix for review 257, in session 2.

## Cause

Reports name their guests' disks. Only the count of connections left a deleted disk's guest out, and only on a host that knew the new disk.

## Fix

Failing and mute guests are left out by the same rule. For a name that it has no record for, an agent also reports the ids of the disks that its guests have opened, and the controller compares those.
A client that keeps asking for an old export by the new disk's name is still reported under that name, and so is one that holds the export of a backup or a snapshot open, which has no id.

## Test

`the_guest_of_a_deleted_disk_does_not_keep_its_namesake_on_another_host_in_use` in the acceptance tests' `attachments.rs`, which failed without the fix, and `the_guest_of_a_deleted_disk_is_not_that_of_its_namesake` in `agent/src/context/guests.rs`.

## Cost

A report has the new field `foreign_disks`, which is usually empty.
