# A recovery was refused on a cordoned drive

Date: 2027-01-09. Found by: independent testing of the fixes. Status: fixed.

## How it showed

`disk recover` said that a host with 384 MiB free had no room for 8. No release had this.

## Cause

[The new check of room](import-takes-the-room-that-a-move-was-given.md) left out cordoned and slow drives, as placement does.

## Fix

A recovery has no other host, so those drives count.

## Test

The story `audit/fleet/recovery_is_refused_on_a_cordoned_drive.py`.
