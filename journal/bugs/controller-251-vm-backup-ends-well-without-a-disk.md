# `backup end --vm` exits 0 although an export was given up, if that disk has left the VM

Date: 2027-01-06. Finding: review 251. Status: fixed.

## How it showed

A disk was deleted or taken out of its VM during the VM's backup, and its reads failed. `backup end --vm` exited 0. The backup of a disk that had left stayed open for good.

Found by a tester of the operator's tools, in session 2.

## Cause

The command looked only at the disks that the VM had by then.

## Fix

A VM's backup records the VM's name and its number of disks. `backup end --vm` checks and ends the backup on every disk that lists it, whichever VM that disk now belongs to, and fails it if a disk is missing.

## Test

`a_vms_backup_ends_on_the_disks_that_it_began_with` in the acceptance tests' `backups/vms.rs`. It failed without the fix.

## Cost

A backup has one more field in the disk record. `backup end --vm` looks through all records once. The backup also fails if the deleted disk had been read to its end, because nobody can tell that.
