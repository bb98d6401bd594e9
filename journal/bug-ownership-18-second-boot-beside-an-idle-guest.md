# A second boot takes the disk from an idle NBD guest, or writes beside the migrated VM

Date: 2027-01-05. Finding: ownership 18. Status: open.

## How it shows

In the story `idle`, a VM on NBD is idle, and a second boot on a host that is attached with `--migrating` takes its disk. In the other, a VM has migrated and is idle, a second boot on its old
host writes, and the migrated VM then writes from its old cache. The libvirt service refuses both boots.

## Why `idle` cannot be fixed

The owner sees a source that is connected and silent, and a destination that reads and then writes. A real migration makes the same requests in the same order, and may take any time over them. NBD does not say
whether a guest runs, so neither agent knows more. Any rule that fences this second boot fences that migration too. Only the hypervisor can tell them apart, which is why vhost-user-blk and the libvirt service can.

## The other story

This one has a fix left to try. A write on a connection that was opened after the newcomer was attached could mark that newcomer as a second boot. As it stands, that rule would also fence a real migration on NBD whose
source reconnects after a restart of its agent. It has not been coded.
