# A return never ended, or split the VM, if that had gained a disk

Date: 2027-01-05. Finding: controller 14. Status: fixed.
Found by the review of 7da652d4.

## How it showed

If the standbys were returning, their replacements never took over. If the disks were, the return completed with the VM on two hosts.

## Cause

A return knew only the disks that had left.

## Fix

What a return has left to do is worked out from the VMs as they are now. A disk that shares a host with a returning disk of its VM goes along, unless the VM's machine is to stay there.
So does a standby that shares a host with a returning standby of its unit. `vm move` uses the same rule.

## Test

`a_return_takes_along_a_disk_that_its_vm_has_gained` and `a_return_takes_along_a_standby_that_its_unit_has_gained` in `controller/tests/api/whole_vms.rs`. Both failed without the fix.

## Cost

A return may move a disk that its evacuation did not. A VM that was on two hosts before the evacuation, and has come together since, can return as a whole.
