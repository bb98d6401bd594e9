# A seed that has been spared is not used once its owner is back

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

## How it showed

The host of a move's seed was down, and the owner was stopped for 8 s. The move then sent the whole disk, and the stale copy stayed beside it.

## Cause

[A discard that is taken back](move-that-gives-up-destroys-its-untouched-seed.md) is not made again.

## Fix

While that host is down and its replica has received nothing, the reconciler discards the stale copy again, under the usual rule that the owner must be shown to be sound.
If that host returns before the owner does, it begins a new image, and the whole disk is still sent.

## Test

The story of the same name.

## Cost

Nothing. The stale copy is discarded under the usual rule.
