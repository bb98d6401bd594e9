# An evacuation outdates memory that was saved to a file

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

After `virsh save`, an evacuation moved the definition and exited 0. The memory was then refused for good. A boot on another host was not refused either.

## Cause

The report counted only libvirt's managed saves, although the service knew of this one.

## Fix

It counts any saved memory that still matches the disks.

## Test

The story of the same name.

## Cost

A VM whose file has been deleted holds up an evacuation until it has been started once.
