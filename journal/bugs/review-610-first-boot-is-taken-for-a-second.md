# The first boot after an agent's restart can be taken for a second boot

Date: 2027-01-06. Finding: review 610. Status: fixed. Found by a tester of the fix of review 541, in session 3.

## How it shows

An agent restarts, and a VM is then started on vhost-user. Its migration begins before its firmware or driver has set the disk up, and that happens once the destination's hypervisor has connected.
The destination is barred, and the only guest gets errors there. No flushed write is lost.
With QEMU this showed for a VM that was started paused and set running during its `vm move`, which exited 0.

## Cause

The first hypervisor after a restart may be one that reconnects. So it is [announced as a new boot](review-265-paused-vm-writes-after-a-second-boot.md) only when its guest starts a ring that it has never used
(`may_be_new` in `export/vhost.rs`). The owner takes that for a boot which came after the destination's hypervisor. [Review 541](review-541-old-host-without-sockets.md) extended this to hosts that have lost their sockets.
The story passed before those two fixes. They stay, because the bugs that they fixed could corrupt a file system.

## Fix

A migration's destination has its hypervisor before the source's leaves the socket. So when a hypervisor connects that may be a new boot, the agent asks the owner whether any later attachment has a guest.
If none has, the VM has not migrated from here, and the boot is never announced (`rule_out_second_boot`). If one has, or the answer does not come before the guest's first request, it is announced as before.

The first idea was to spare only the attachments that were made after the hypervisor had connected. That misses a destination which was attached earlier, and started later.

## Test

`the_first_vm_after_a_restart_may_begin_to_use_its_disk_while_it_migrates` in the acceptance tests, which was seen to fail without the fix. The stories of reviews 265 and 541 still pass.

## Cost

The first hypervisor after a restart or a broken connection makes two more connections to an owner on another host. No request waits for them. The request `Boot` has one more field, in the unreleased version 9.

If a later attachment's host is silent or has a hypervisor when the source's connects, the order is not known, and the boot still counts against a destination. [guests.md](../../docs/guests.md#a-second-boot) therefore still asks for the source to boot first.
