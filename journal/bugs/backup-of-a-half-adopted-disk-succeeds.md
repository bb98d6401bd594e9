# A backup of a half-adopted disk succeeds

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

`backup begin --vm` exited 0 during an adoption, and after its cancellation, with an image that the guest's disk never was.

## Cause

It asked only whether the disk was bypassed.

## Fix

One function says whether a disk holds what its guest sees, and `backup begin` refuses any that does not.

## Test

The story of the same name.

## Cost

Nothing.
