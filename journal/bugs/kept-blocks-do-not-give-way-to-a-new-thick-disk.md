# Kept blocks do not give way to a new thick disk on XFS

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

`disk create --thick` failed for lack of space that `host list` showed as free.

## Cause

XFS frees the blocks of a deleted file in the background.

## Fix

The file is truncated too.

## Test

The story of the same name.

## Cost

Nothing.
