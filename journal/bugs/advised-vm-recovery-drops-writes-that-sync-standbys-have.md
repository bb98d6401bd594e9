# The advised recovery of a VM drops writes that its sync standbys have

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

After a power failure an owner came back empty. `copy_missing` and the runbook said to run `vm recover` and to delete the old disks, which lost flushed writes.

## Cause

The common point trails the guest, and was advised for every protected VM.

## Fix

It is advised only if some disk lacks its last writes, by the rule that already decided whether a forced start tears the VM.

## Test

The story of the same name.

## Cost

Nothing.
