# A hung drive stalls guests whose disks have left it

Date: 2027-01-09. Found by: independent testing of the core. Status: open.

## How it showed

Three disks were promoted away from a host, whose drive then hung under 32 other connections. Two of the three guests hung too.

## Cause

An NBD connection keeps the thread that it got when it began, in the group of its disk's drive. Beyond 32 connections those threads are shared, and one blocks in the kernel when a neighbour's request needs the hung drive's metadata.

## Fix

None has been tried. The connection would have to move to another group's thread when its disk leaves. Its socket, its requests in flight and its session to the owner all belong to its thread's runtime, so that needs a pause in the transmission phase, which there is no way to make yet.

## Test

`lab/defects/audit/core/hung_drive_stalls_guests_whose_disks_have_left_it.py` is expected to fail.

## Cost

None yet.
