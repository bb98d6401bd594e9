# Restoring a lost host's VM deleted its only definition

Date: 2027-01-10. Found by: a model, testing OpenStack and libvirt. Status: fixed.

## How it showed

An operator deleted a lost host's disk in order to restore it under its name. A minute later the registry forgot the domain's XML, and `vm restart` was refused for good.

## Cause

`old_history` forgot every machine that had no disks.

## Fix

A machine whose host is down keeps its definition for as long as the history, counted from its disks' deletion.

## Test

The story.

## Cost

None.
