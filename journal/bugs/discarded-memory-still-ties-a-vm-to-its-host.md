# Discarded memory still ties a VM to its host

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

## How it showed

After `virsh managedsave-remove`, an evacuation waited for ever.

## Cause

[The fix for saves to a file](evacuation-outdates-memory-that-was-saved-to-a-file.md) went by a note that managed saves leave too.

## Fix

The hook notes which kind of save it was.

## Test

The story of the same name.

## Cost

Nothing.
