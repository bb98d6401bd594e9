# A second boot takes the disk from an idle NBD guest, or writes beside the migrated VM

Date: 2027-01-05. Finding: ownership 18. Status: partly fixed.

## How it shows

In the story `idle`, a VM on NBD is idle, and a second boot on a host that is attached with `--migrating` takes its disk. In the other, a VM has migrated and is idle, a second boot on its old
host writes, and the migrated VM then writes from its old cache. The libvirt service refuses both boots.

## Why `idle` cannot be fixed

The owner sees a source that is connected and silent, and a destination that reads and then writes. A real migration makes the same requests in the same order, and may take any time over them. NBD does not say
whether a guest runs, so neither agent knows more. Any rule that fences this second boot fences that migration too. Only the hypervisor can tell them apart, which is why vhost-user-blk and the libvirt service can.

## The other story

The owner marked a newcomer as a second boot only if that had read. Now the leader also records that read for a newcomer that is connected, once the old host has had no guest for 15 s
(`decide/second_boots.rs`). A later write through the old attachment then bars the migrated guest, whose memory it has outdated. The list of defects calls this part ownership 18a.
`a_newcomer_whose_source_has_gone_counts_as_having_read` in the controller's API tests covers it, and was seen to fail without the fix.

A second boot that comes sooner, or while no controller is up, is the story `soon`. On NBD it looks like a source that reconnects in the middle of a migration, and marking the newcomer at every new connection would fence
such migrations. The old host's agent could still tell the two apart if the first hypervisor has said goodbye, and on vhost-user. It has no way yet to tell an owner on another host.

## Cost

If a migration's source loses its connection for more than 15 s while its agent is up, and then writes again, the migrated guest is fenced. The disk stays consistent.
