# Discarding a stale copy deletes it once it is kept

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

An owner was lost, so the copy that its move had left was kept. The `disk discard-copy` that `host_space_low` advises deleted that.

## Cause

`--kept` was needed only if a move had left another copy on that host.

## Fix

It is also needed if a move has left this one.

## Test

The story of the same name.

## Cost

Nothing.
