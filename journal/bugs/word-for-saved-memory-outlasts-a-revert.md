# An operator's word for saved memory outlasted a revert

Date: 2027-01-10. Found by: a model, testing OpenStack and libvirt. Status: fixed.

## How it showed

Memory without a stamp was vouched for, and its VM was then reverted. `virsh restore` succeeded, and the guest read wrong files.

## Cause

Such memory was taken for the holder's latest run, even if that had never begun.

## Fix

It is refused if the holder has replaced an earlier attachment, and no guest has written under it since. That covers `--accept-loss` too.

## Test

The story.

## Cost

None.
