# A relocation fails once replaced blocks are deleted

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

## How it showed

An operator had deleted `replaced-ID.raw` and left its list. Every relocation then failed.

## Cause

[Their early copy](disk-that-has-returned-cannot-change-drives.md) needed both files.

## Fix

It takes whichever exist.

## Test

The story of the same name.

## Cost

Nothing.
