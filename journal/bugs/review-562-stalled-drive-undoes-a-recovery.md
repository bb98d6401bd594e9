# A drive that stalled had a VM's recovery undone

Date: 2027-01-06. Finding: review 562. Status: fixed. Found by a tester of the fix of review 444, in session 3.

## How it showed

The drive of a VM's standby stalled for 15 s during `vm recover`. The command exited 1 and said that the new disk had been deleted. Before [the fix of review 444](review-444-commands-wait-for-a-hung-drive.md), it waited and succeeded.

## Cause

The controller deleted all the new disks whenever its wait for one of them ended in an error. That included the errors which mean only that the outcome is not known yet, such as the new one for a drive that hangs.

## Fix

The disks are deleted only if one of them has failed. Otherwise the recovery goes on, as it does when its request has gone.

## Test

`a_recovery_goes_on_after_its_drive_has_stalled` in the controller's API tests. It and the story were seen to fail without the fix.

## Cost

None.
