# Beyond its first 16 MiB, data that has wrongly become a hole passes for zeroes

Date: 2027-01-09. Found by: an attempt to break a fix. Status: fixed.

## How it showed

A backup, `disk recover` and a change of drive all gave zeroes, with no error.

## Cause

After a mismatch, the search for data relied on the list of damaged blocks, which holds 4,096.

## Fix

The search goes on until its hole is sound. A wrong hole that does not shrink counts as data, so its reader gets the errors.

## Test

`lab/defects/durability/large_wrong_hole_passes_for_zeroes.py`

## Cost

Such a hole is read from end to end.
