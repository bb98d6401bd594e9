# A recovery that would have fitted was refused

Date: 2027-01-09. Found by: independent testing of the fixes. Status: fixed.

## How it showed

`disk recover` said that a host with cordoned drives and 384 MiB free had no room for 8. It also refused a disk of 222 MiB of zeroes, and counted room that was promised to a move from the dead host. No release had this.

## Cause

[A first fix](import-takes-the-room-that-a-move-was-given.md) had the controller refuse a recovery by the space of its source, as placement would.

## Fix

The controller refuses none. A recovery keeps to the same limit as an import while it writes. That limit counts cordoned and slow drives, and no promise to a copy whose source is down.

## Test

The stories `rollouts/recovery_is_refused_on_a_cordoned_drive.py` and `recovery_of_a_zeroed_disk_is_refused.py`.

## Cost

A recovery that does not fit fails only once it has reached the limit, and not at once.
