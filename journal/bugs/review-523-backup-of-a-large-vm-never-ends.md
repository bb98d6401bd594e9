# The backup of a VM with more than 64 disks could not be ended

Date: 2027-01-06. Finding: review 523. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

`backup begin` worked for a VM with 65 disks, but `backup end` always exited 3
(`lab/defects/backups/backup_of_a_large_vm_cannot_be_ended.py`).

## Cause

All the exports were checked at once, each by a task of its host, and a host takes 64 tasks.

## Fix

They are checked 32 at a time.

## Test

`a_backup_of_more_disks_than_a_host_takes_tasks_can_be_ended` in `lab/acceptance/tests/acceptance/backups/vms.rs`. It failed without the fix.

## Cost

One more round trip to the host for every 32 disks.
