# A hung drive stalls guests whose disks have left it

Date: 2027-01-09. Found by: independent testing of the core. Status: fixed.

## How it showed

Three disks were promoted away from a host, whose drive then hung under 32 other connections. Two of the three guests hung too.

## Cause

An NBD connection keeps the thread that it got when it began, in the group of its disk's drive. Beyond 32 connections those threads are shared, and one blocks in the kernel when a neighbour's request needs the hung drive's metadata.

## Fix

An NBD connection now follows its route. When that comes to lead to another drive or another host, a connection that has its thread to itself only has the thread counted in the other group.
One that shares its thread stops reading at the end of a request, answers those that are running, gives up its route, and is started again on a thread of the new group. That also covers a disk which arrives
under its guest, whose thread served only forwarders until then. If a request is still running after 100 ms, the connection goes on and tries again 2 s later, so a request that waits for its turn holds up no other for long.

| other option | why not |
| --- | --- |
| Share threads only within a disk | The number of threads would grow with that of the disks. |
| Never block a shared thread | The threads were stuck in `FIEMAP` and in the ring's submission. Every such call would need a helper, which adds half to a request on a fast drive. |

## Test

The story `hung_drive_stalls_guests_whose_disks_have_left_it.py`. `shared_threads_change_with_each_handoff.py` and `crates/nbd/tests/nbd/threads.rs` check every request of connections that keep changing threads.

## Cost and remainder

A connection that shares its thread makes its route twice after a handoff. One whose thread is stuck already, because the drive hung before the disk left, cannot be moved.

Connections over vhost-user keep their threads. The same story with eleven such guests showed no stall in three runs, since only helpers and the kernel's workers blocked. That is no proof that none can.
