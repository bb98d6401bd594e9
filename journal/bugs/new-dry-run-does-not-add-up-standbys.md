# A dry run passed standbys that fit only one at a time

Date: 2027-01-05. Finding: new. Status: fixed.
Found by its fixer, by reading, in session 1.

## How it showed

Two disks and their standbys had to leave, and the only host for those standbys had room for one. The dry run listed nothing as blocked. This was suspected by reading, and the test showed it.

## Cause

The forecast looked for a host for each standby that must wait for its disk, without counting the others.

## Fix

Each such standby counts against its host's space, and those of a unit need one host.

## Test

`a_dry_run_adds_up_the_standbys_that_leave_after_their_disks` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

None.
