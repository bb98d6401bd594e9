# A move back after a large trim reads all of the holes

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

A move of an empty disk of 2 TiB had not ended after a minute. It had taken 1.3 s before replicas [kept the blocks that they overwrite](../kept-copies.md).

## Cause

A full list of differing blocks widens its last run, and the destination kept all of that run.

## Fix

The list is kept and emptied before it is full.

## Test

The story of the same name.

## Cost

Nothing.
