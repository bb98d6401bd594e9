# The advised restore let a revoked key in again

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A controller's key was revoked, and the registry was restored as the manual says. The key could write to the new etcd until the hosts had given the revocation back.

## Cause

The guard's list was in etcd's data directory, which the restore moves away.

## Fix

The guard keeps a copy beside that directory, and merges it in before each start. A member on a new machine has no such copy, so the manual says to bring one along.

## Test

The story of the same name.

## Cost

One more file on each member, which the operator must bring to a new machine.
