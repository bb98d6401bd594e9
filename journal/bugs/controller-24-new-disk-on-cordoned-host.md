# A new disk of a VM was placed on a cordoned host

Date: 2027-01-05. Finding: controller 24. Status: fixed.
Found by the review of 7da652d4.

## How it showed

A VM was shut off and still attached to a host that had been evacuated and called safe. `disk create --vm` put the new disk there.

## Cause

The VM's host was avoided only while an evacuation was emptying it, and the host of its largest disk never was.

## Fix

Both are passed over while they are cordoned or being emptied. If no host of the VM is left, the disk is placed like any other.

## Test

`a_new_disk_does_not_join_its_vm_on_a_cordoned_host` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

A VM on a cordoned host gets its new disk elsewhere, unless `--host` says otherwise.
