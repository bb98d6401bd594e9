# A disk that has moved back cannot change drives for a day

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

`evacuate --drive` did not take a disk to its host's other drive, after a move back in which over 256 MiB had changed.

## Cause

The [kept blocks](../kept-copies.md) counted among the files that are copied while the guest waits.

## Fix

They are copied before the copy is closed, and again only if a replica has added any. Those of a comparison stay behind if the new drive has no room for them.

## Test

The story of the same name.

## Cost

Nothing.
