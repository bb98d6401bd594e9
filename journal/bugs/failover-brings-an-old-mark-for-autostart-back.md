# A failover brings an old mark for autostart back

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

A VM gained autostart on a host that still had its marked definition.

## Cause

A restart only ever set that mark.

## Fix

It also clears it.

## Test

The story of the same name.

## Cost

Nothing.
