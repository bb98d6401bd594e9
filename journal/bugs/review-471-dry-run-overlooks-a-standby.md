# A dry run overlooked a standby that could not leave

Date: 2027-01-06. Finding: review 471. Status: fixed. Found by a tester of the operator's tools, in session 3.

## How it showed

The dry run exited 0 and listed nothing. The real evacuation listed the standby as blocked, and did not end.

## Cause

The dry run asked about the owners of the disks that had to leave, and not about those of the standbys.

## Fix

It asks about both. It also lists a standby that has a common point to lose while its VM's disks are on several hosts, unless one of them is about to move.

## Test

`a_dry_run_lists_a_standby_whose_owner_is_down` and `a_dry_run_lists_the_standbys_of_a_vm_on_two_hosts` in the controller's API tests. Both failed without the fix.

## Cost

None.
