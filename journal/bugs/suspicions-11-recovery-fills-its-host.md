# `disk recover` filled its host, and other disks' guests got `ENOSPC`

Date: 2027-01-05. Finding: suspicions 11. Status: fixed.

## How it showed

A recovery on a host with no room for a second image wrote until no byte was free. Writes of another disk's guest failed before the command did.
Found by the review of 7da652d4.

## Cause

The recovery wrote its image itself, and never looked at the free space.

## Fix

It writes through `NewImage`, as the copy of a template does. So it stops while as much is free as the reserve holds, and says that the host has too little free space.
It is not refused in advance, because the blocks of zeroes in its source take no room, and only reading them tells how many there are.

## Test

`full_hosts::a_recovery_stops_short_of_filling_its_host` failed without the fix. `recover_fills_its_host.py` passes.

## Cost

A recovery needs the size of the reserve to be free beyond its image. Its writes now bypass the page cache, and give way to the drive's guests.
