# A managed save is refused if a disk was plugged in since the domain booted

Date: 2027-01-09. Found by: independent testing of the libvirt service. Status: fixed.

## How it showed

A VM booted, got a second disk, and was saved with `virsh managedsave`. Its start then refused that sound memory.

## Cause

The [note of a boot's runs](review-783-save-just-after-a-boot.md) replaced any stamp that differed from it, and so also a later one.

## Fix

The note replaces only those runs of the stamp that the domain had inherited from its definition.

## Test

`lab/defects/hypervisors/managed_save_forgets_a_disk_plugged_in_since_the_boot.py`

## Cost

The note has one more field.
