# A backup misses an overlay on a host with many domains

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

## How it showed

Beside 40 other domains, `backup begin` still exited 0 fifteen seconds after a snapshot.

## Cause

[The fix](backup-of-a-vm-defined-on-nbd-misses-its-overlay.md) goes by the stored definitions, of which each survey read only one.

## Fix

A running domain that has changed has its stored definition read too.

## Test

The story of the same name.

## Cost

Nothing.
