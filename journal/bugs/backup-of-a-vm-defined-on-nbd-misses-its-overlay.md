# A backup of a VM that is defined on NBD misses its overlay

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

After an external snapshot, backups exited 0 and said that nothing had changed.

## Cause

Such a snapshot changes both definitions, so no disk is marked as bypassed.

## Fix

One function says whether a disk holds what its guest sees, and `backup begin` refuses any that does not. The service reports the disks that a stored definition has under an overlay. While it is down, or of version 10, that is not known.

## Test

The story of the same name.

## Cost

The service's report has one more optional field.
