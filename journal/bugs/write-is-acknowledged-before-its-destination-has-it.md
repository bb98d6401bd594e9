# A write is acknowledged before its move's destination has it

Date: 2027-01-09. Found by: a review of the promises. Status: open.

## How it showed

A guest may be about 150 ms ahead of a move that is ready, although an active mirror is meant to wait for both sides.

## Cause

QEMU's guests [starve under that wait](../convergence.md), and no promise about data rests on it.

## Fix

None has been tried.

## Test

The story of the same name.
