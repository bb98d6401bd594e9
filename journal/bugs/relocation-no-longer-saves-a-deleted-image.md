# A relocation no longer saves a deleted image

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

## How it showed

With only its image deleted, a disk stayed on its drive, and was lost at the next restart.

## Cause

[The fix for deleted files](relocation-destroys-a-disk-whose-files-were-deleted.md) asked about the image, which a relocation reads through its descriptor.

## Fix

It asks about the identity and the state.

## Test

The story of the same name.

## Cost

Nothing.
