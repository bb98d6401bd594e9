# A guest's unanswered requests are kept in its own memory

Date: 2027-01-04. Status: in force.

## The problem

A vhost-user server answers requests out of order, so its successor needs a list of the unanswered ones. That list was in the
protocol's inflight memory, which does not migrate. If the source's agent was down when the VM stopped, QEMU migrated regardless, and the
destination could only give the guest errors until it rebooted. The QEMU example checked for this and resumed the old VM. The libvirt
hook could not, and exited 0.

## The options

| option | verdict |
| --- | --- |
| Have the hook check that the agent is up | The agent can die after the check. libvirt has ended the old VM by the time that a second check could tell. |
| Refuse `disk attach --migrating` while the source is down | The same gap, and a host counts as up for five seconds after it dies. |
| Answer in order, so that the used index says everything | Every read would wait for the flush ahead of it. |
| **Keep the list in the guest's memory** | Chosen. It adds two stores to taking a request, and three to an answer that overtakes another. |

The used ring has one free entry for each unanswered request, and the driver reads none of them before the index reaches it. The heads
wait there. An answer that overtakes exchanges its head with the first one, in three stores that each leave the list complete. The count
is in the word that only `VIRTIO_RING_F_EVENT_IDX` uses, so that feature cannot be offered without moving the count.

The list is not enough. The guest also relies on writes that were acknowledged and never flushed, so the destination must know whether
the owner has lost power since. The epoch since which nothing was lost goes into 14 spare bits of the ring's flags. An epoch above
16,381 does not fit, and such a guest gets errors as before. Keeping only the low bits would have let a loss pass by chance.

Replaying on another host is safe only because of [the fence](fencing.md). The dead agent may have forwarded the same writes, and they
may still be waiting at the owner. The first replayed write fences them.

The same list now serves restarts on one host, so the crash-safe bitmap in the inflight memory is gone.

## Evidence and limits

A Linux guest that reads and writes under QEMU 7.2 migrates with its agent killed before the migration, and again with its agent killed
during it. Both QEMUs' memories are equal before it resumes, and its files and file system are intact afterwards.

A server that is killed between a store and the logging of its page, while QEMU sends that very page, leaves the destination one store
behind. The window is a few instructions long. No test reaches it.

## The used ring's flags are given back (2027-01-05, in force)

Virtio holds the used ring's flags to 0 or 1. Linux tests only the lowest bit, but libblkio kicks only while the whole word is zero, so it
stopped at its first request. The guess that drivers ignore the other bits was wrong.

| where the epoch could go | verdict |
| --- | --- |
| Beside the count, in the word after the last entry | The count needs 11 bits, which leaves 5. |
| In the length of the first free entry | With every request answered and none collected, the ring has no free entry. |
| In the available ring's unused word | Linux writes that word even without `VIRTIO_RING_F_EVENT_IDX`. |
| **In place of the count** | Chosen. Listed entries carry a bit in their id, so one bit of the count is enough. Epochs up to 32,765 now fit. [The code has since changed](bugs/exports-2-fenced-guest-revives-by-migrating.md). |

A list in the old form is converted when its ring starts, so an upgrade keeps its guests. The reverse does not hold: an older agent takes a
ring in the new form for an unused one, so stop or migrate a host's guests before a downgrade.

A client without inflight memory is now served. If it returns with a ring in use it gets errors, because the ring has no room for the
attachment's number, and the guest may have been fenced meanwhile.

libblkio also needs `CONFIGURE_MEM_SLOTS`. Once that is offered, QEMU changes a running guest's memory map by removing regions and adding
them in separate messages. A removed region therefore stays usable for ten seconds, for addresses that no newer region has.

## The word behind the ring is given back too (2027-01-08, in force)

That word is not the device's without `VIRTIO_RING_F_EVENT_IDX`. [The mark has moved into the free entries](bugs/word-behind-the-ring.md).
