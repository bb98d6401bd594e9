# A new controller shut the older ones out before `upgrade finish`

Date: 2027-01-09. Found by: independent testing of the upgrade. Status: fixed.

## How it showed

A disk was recovered from a stale copy, or deleted during a roll call, while versions were mixed. A controller of 805ffc35 then refused the registry and exited.

## Cause

Three new fields of a disk's record, and one of its tombstone, were stored whatever the cluster's version.

## Fix

The one function that writes an entry leaves them out until the cluster has version 11. Every other new field of the registry was checked, and has a gate of its own.

## Test

`lab/defects/registry/new_controller_shuts_the_old_one_out_before_the_finish.py`, also with `delete` and `waive`.

## Cost

Until `upgrade finish`, a deletion during a roll call and a destination that has not been heard are treated as 805ffc35 treats them, and `disk delete` keeps a stale copy even if it has been recovered.
