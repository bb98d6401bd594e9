# A disk of an undefined VM kept its new VM down

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

The disk was plugged into another VM, and kept its old label. After a failover the hook refused to start that VM.

## Cause

A disk got a new label only from a machine that was still defined.

## Fix

A machine whose domain is absent has given up all its disks.

## Test

`a_disk_of_an_undefined_vm_joins_the_vm_that_it_is_plugged_into` in `machines/restarts.rs`.

## Cost

Nothing.
