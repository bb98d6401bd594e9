# A failover boots a disk that was taken out of its VM

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

A VM booted with a file in place of one of its disks while the service was down. A failover then started its old definition.

## Cause

The registry dropped its definition only if a boot had a disk more.

## Fix

It does so whenever a boot has other disks. A boot with none of Tidewater's disks still asks no controller.

## Test

The story of the same name.

## Cost

Nothing.
