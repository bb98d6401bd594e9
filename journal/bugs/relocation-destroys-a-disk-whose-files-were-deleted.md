# A relocation destroys a disk whose files were deleted

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

`copy_error` knew of the deletion, and the disk was served from its open image. `evacuate --drive` closed that, failed, and deleted its own draft.

## Cause

A relocation copies the small files by name, and did not ask whether they still had one.

## Fix

It does not close a copy whose identity or state has been deleted, so the evacuation takes that to another host.

## Test

The story of the same name.

## Cost

Nothing.
