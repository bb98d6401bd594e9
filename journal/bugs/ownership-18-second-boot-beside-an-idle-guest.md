# A second boot takes the disk from an idle NBD guest, or writes beside the migrated VM

Date: 2027-01-05. Finding: ownership 18. Status: fixed on 2027-01-08, by [one process for each attachment](one-process-for-each-attachment.md). What follows is from before that. Found by the review of 7da652d4.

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

A second boot that comes sooner is the story `soon`, listed as ownership 18b. The old host's agent now remembers that an attachment's last client ended its connection by itself, so the next one is a new boot.
Before that guest's first request it tells the owner, which has each later newcomer that is connected recorded as having read. `a_second_boot_on_the_old_host_bars_a_migrated_guest_that_has_not_read`
in `second_boots.rs` was seen to fail without that, and `only_a_guest_that_follows_a_goodbye_is_a_new_boot` covers the agent's memory.

## Why `soon restart` cannot be fixed on NBD

In that story the old host's agent is down when the source ends. Set it beside a sound migration in which that agent restarts:

| step | a second boot | a sound migration |
| --- | --- | --- |
| The new host's hypervisor connects and reads the first sector. | The switch follows, and the VM is idle. | The memory is being sent. |
| The old host's agent is killed, and starts again. | The source ends meanwhile. | The source waits. |
| A client connects on the old host, reads and writes. | It is the second boot. | It is the source. |
| The new host's guest writes. | It must be fenced. | It must be served (P59). |

Every agent receives the same bytes in both, and either may take any time over a step. NBD gives a client no name that outlasts its connection, and says nothing of a switch. So any rule decides both alike.
One that fences the second boot's victim also destroys each VM whose source's agent restarts during its migration, with no mistake by anyone. Waiting does not help, since no later request tells them apart.

On vhost-user the hypervisor's inflight region does tell them apart, and [that case is fixed](review-265-paused-vm-writes-after-a-second-boot.md). Under libvirt the hook refuses the second boot.

## Test

- Ownership 18a: `a_newcomer_whose_source_has_gone_counts_as_having_read` in the controller's API tests.
- Ownership 18b: `a_second_boot_on_the_old_host_bars_a_migrated_guest_that_has_not_read` in `second_boots.rs`, and `only_a_guest_that_follows_a_goodbye_is_a_new_boot` in the agent.
- What is open: `second_boot_beside_an_idle_guest.py` with `idle` and with `soon restart`, which are expected to fail.

## Cost

If a migration's source loses its connection for more than 15 s while its agent is up, and then writes again, the migrated guest is fenced. The disk stays consistent.
A new boot costs one more connection to an owner on another host, and waits for a controller if a newcomer is connected. A client that closes its only connection and
opens another in the middle of a migration counts as a new boot. The protocol has one more request, which an owner of version 8 is not sent.
