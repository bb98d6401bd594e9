# An overlay was advised over a reverted disk

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

A disk was reverted under its VM's overlay. The hook then advised copying the overlay, which left a mixture that the disk had never held.

## Cause

A revert did not ask `why_guest_differs`, as snapshots and backups do.

## Fix

It does, and is refused while an overlay has the latest writes.

## Test

The story.

## Cost

The overlay must be merged or given up before a revert.
