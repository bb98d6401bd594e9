# One guest at a time

Date: 2027-01-04. Status: in force. [handover](handover.md) replaces its rule for a migration.

## The problem

Epochs kept two copies from accepting writes, but nothing kept two guests from writing to one copy. A failover led straight there:
freeze the owner's agent, promote the standby, boot the VM on the new owner, and wake the old host. The old guest's requests were then
forwarded to the new owner like anyone's. `disk delete` had the same blind spot, and destroyed a running VM's disk.

## The decision

The record lists the attachments that are live, oldest first, and the highest number that any attachment has had. A request carries
its attachment's number, and the owner's gate compares it under the lock that it already takes. The comparison adds no lock, sync or
allocation to a write.

**The list is a set that can be merged.** A number that has been issued and is not listed is fenced. Merging two lists keeps an
attachment only if neither has fenced it, so the order in which a copy hears of records does not matter. Every copy stores the list and
reports it, and a restored registry merges the reports. The alternative was a revision number, where the higher list wins. That fails
when a restored registry is changed before the restore is noticed: two changes to the old list outrank the one change that fenced a guest.

**The owner refuses at once, and admits late.** It refuses a guest as soon as it hears of the fence. It admits the successor's writes
only when the list is durable and the former writer's admitted writes have ended, and only then does `disk attach` return. The owner
judges a request when it enters the gate, so requests that waited at a closed gate or on a forwarding connection need no special case.

**The first write of a migrated guest goes through the registry.**

| option | cost | why not |
| --- | --- | --- |
| The owner stores the fence, and tells the registry later | one sync | A sync standby that is promoted in between lets the old guest back in. |
| The owner also sends the fence down the mirror stream | one sync and a round trip | The stream, the standby's journal and the rebuild would each need a new record, and a second path would decide fences. |
| **The owner swaps the record, and then stores the fence** | one swap and one or two syncs, once for each migration | Chosen. The write waits while no controller answers, as a handoff does. |

Every change of owner is itself a swap whose answer is the current record. So a new owner knows every earlier fence before its gate
opens, whether it came by a move, a promotion, a rebuild or a restart. Replicas store the list as they hear it, which keeps that sync
out of the handoff's pause.

A takeover fences only *older* attachments. My first rule was "fence all others". A repeated or delayed request would then have fenced
the next migration's destination.

## Names

QEMU reconnects by itself, so a fenced guest must not be able to reach a later attachment to the same host.

- **NBD.** The export's name ends in the attachment's number. I considered letting a migration inherit the name, which would keep a
  libvirt domain's XML valid. But after a migration there and back, the guest left on the first host would hold a valid name, and its
  first write would fence the real guest. The number is a separate part of the name from the continuity, so either can be relaxed alone.
- **vhost-user.** libvirt keeps the socket's path through a migration, so the path cannot hold the number. The number goes into the
  stamp in the hypervisor's inflight memory, which lasts until the guest reboots. A fenced guest that reboots after its host has been
  attached again does get the new attachment. Only one hypervisor can hold the socket, so there is still one writer.
- A fenced host keeps its socket until it is detached. Without a socket, a guest whose agent restarts would hang instead of failing.

A guest gets `EPERM`, which promises that the write never landed. If an earlier try of a forwarded write got no answer, that promise
cannot be made, and the guest gets `EIO`. Plain exports of an attached disk are not advertised as read-only, because QEMU's tools open
an export for writing by default, and the disk may be detached while the connection lasts.

`--force` cannot succeed while the *owner* is silent: a frozen owner that wakes would still serve the writes queued at it. The command
exits 3, and the operator promotes first.

## Deleting

Any host may serve a guest, and only that host knows. Periodic reports are up to a second old, which is wrong in both directions for
a script that connects or disconnects and then deletes.

| option | cost |
| --- | --- |
| Ask every host with a task in its orders | 2,000 orders and reports for each deletion |
| Make each connection wait until a controller has counted it | a round trip on every connection, and a timeout when controllers are down |
| **Wait for each host's next report, measured after the request** | up to a second for each deletion, and no extra traffic |

Hosts that are down are left out. Their last report may count a guest that left long ago, and the usual reason to delete such a disk
is that its host is lost. An attached disk is refused whatever its hosts' state.

That first let a disk be deleted under the guest of a host that was only paused or cut off. The owner now reports which hosts have
forwarded sessions open, and a session from a host that is down counts as a guest. The sessions of an agent that was killed close at once.

## QEMU's reconnect option

QEMU 7.2 knows only `reconnect`, and QEMU 11 only `reconnect-ms`. No single line suits both, and the machine that runs `disk attach`
need not have QEMU, so both lines are printed. The tests run only the older one. `examples/qemu-vm` asks QEMU for its version.
