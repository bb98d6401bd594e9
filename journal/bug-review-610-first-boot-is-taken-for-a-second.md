# The first boot after an agent's restart can be taken for a second boot

Date: 2027-01-06. Finding: review 610. Status: open. Found by a tester of the fix of review 541, in session 3.

## How it shows

An agent restarts, and a VM is then started on vhost-user. Its migration begins before its firmware or driver has set the disk up, and that happens once the destination's hypervisor has connected.
The destination is barred, and the only guest gets errors there. No flushed write is lost.
With QEMU this showed for a VM that was started paused and set running during its `vm move`, which exited 0.

## Cause

The first hypervisor after a restart may be one that reconnects. So it is [announced as a new boot](bug-review-265-paused-vm-writes-after-a-second-boot.md) only when its guest starts a ring that it has never used
(`may_be_new` in `export/vhost.rs`). The owner takes that for a boot which came after the destination's hypervisor. [Review 541](bug-review-541-old-host-without-sockets.md) extended this to hosts that have lost their sockets.
The story passed before those two fixes. They stay, because the bugs that they fixed could corrupt a file system.

## Why it is open

No fix has been tried. The announcement could name the attachments that existed when the hypervisor connected, so that a later one is not barred.
