# A paused VM loses its UEFI variables in a migration

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

After a move of a paused VM, its next boot or failover had the template's variables.

## Cause

QEMU writes the variables that it has received only when the guest next runs. The service meanwhile copied the template to the registry.

## Fix

The destination's hook puts the registry's variables in that file before QEMU starts, unless the hosts may share the file. A change that the registry had yet to get is still only in QEMU's memory until the guest runs.

## Test

The story of the same name.

## Cost

A migration's destination may read the VM's definition from the registry.
