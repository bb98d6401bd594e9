# Guests that outlive their agent

Date: 2027-01-04. Status: in force.

Both of QEMU's clients reconnect by themselves. That is what lets an agent restart, and it undoes the defence that `follow/` has
against lost writes, which is to hang up. No speeds were measured here: the test guests' processors are emulated, and would
have been all that was measured.

## Telling a returning guest from a new one

A guest must get errors if `unbroken_since` has risen since its first write, and the agent that it returns to may know nothing of it.

| option | verdict |
| --- | --- |
| Hang up, as `follow/` does | Tried with a real guest on NBD: QEMU reconnected, and the guest's next flush succeeded. |
| Keep the epoch in the attachment | Not built. Attaching again, which a VM that reboots needs, would also clear the errors of one that had not. |
| Put it in the name | **NBD**: `follow/db@1-9f2c41ab`. A client sends nothing else that could carry it. |
| Keep it in the hypervisor | **vhost-user**: in the inflight memory, which QEMU keeps until the guest resets the device. |

A name must be fetched at every boot, which is why the socket's path doesn't carry it too: VMs should come up by themselves after a
power cut. The name has bits of the disk's id, since a disk that is deleted and made again starts at the same epoch. A new guest is
stamped at its first request, by an owner that is serving. The record alone would be too early: a VM that boots with its host would
be stamped just before the owner admits the loss.

## Replay

rust-vmm's `vhost-user-backend` has no inflight memory, and `virtio-queue` cannot walk a chain from a given head. So the server uses
`vhost` and `vm-memory`, and has its own split ring. Answering in order would need no notes, since the used index would say it all, but
every read would wait for the flush ahead of it. That was not built. The notes are a bit for each request that is taken, and one word
that makes an answer and the clearing of its bit atomic. They keep no order, as virtio promises none among requests under way.

Replay exposed a gap in forwarding. The owner ended a session's old attempt before serving the next, but a restarted agent has new
sessions, so a dead agent's write could land over its successor's. Sessions now name their agent's incarnation. This was found by
reading, not by a failure.

## Migration

The notes stay behind. At first (36cf18d) the destination took the stamp of the moment that QEMU connected, and a source that knew of
a loss gave QEMU an impossible ring index, which did make the migration fail. But that needed a living source. With a dead one QEMU
migrates all the same, and the destination would have replayed from the used index: answered requests again, unanswered ones never.

Now (1111c87) a ring in use has a spare bit set in its used flags, which are guest memory and do migrate. Stopping the ring answers
everything, flushes, and clears the bit. A ring that arrives with the bit set gets errors. Virtio leaves that bit undefined, and Linux
tests only the lowest. The price is a flush in the migration's pause. [A later decision](migration.md) moved the list of unanswered
requests from the notes into the ring, so that such a guest now carries on.

## Memory that faults (2027-01-05, in force)

A VM's memory can be a sparse file on a tmpfs. Once that was full, one read into an untouched page ended the agent with `SIGBUS`. The
next agent replayed the request and died too, and so every disk on the host was down.

| option | why not, or why |
| --- | --- |
| Populate all memory when it is mapped | It defeats sparse memory and ballooning, and a file can still be shrunk or have holes punched later. |
| Copy with `process_vm_readv`, which returns `EFAULT` | It costs a system call for each access, and the rings' indexes need atomic ones. |
| Catch the signal, and fail only the request | A fault in a ring or in the dirty log leaves no safe way to complete anything. |
| Catch the signal, and end the connection (kept) | Every store already leaves a state from which the next server can recover. |

The hypervisor reconnects, and the request is replayed, so that guest waits until its memory can be had and then loses nothing. The guard
adds a few thread-local stores to each access. Its cost was not measured.

## What the tests caught, and didn't

Flaws put in on purpose, one run each, against the real guests:

| flaw | result |
| --- | --- |
| the plain `follow/` name for NBD | "a flush covered up a lost write" |
| unanswered requests are dropped | the guest hangs |
| replay from the used index, without notes | **passed**: answers seldom overtake. The crate's own test holds one back, and catches it |
| writes to guest memory are not logged | **passed**, even once both QEMUs' memory was compared. It is caught now that the guest also keeps reading into one page |

One evacuation ended in a crash of the guest's kernel, just after its migration. The comparison then showed 29 stale pages in 1 of 11
migrations. The suspect was the log, but the same guest on a plain file, with no Tidewater, had stale pages in 6 of 80. It is QEMU 7.2
with emulated processors. With 8 KiB more memory, so that it is no multiple of 64 pages, 0 of 80 did, and the test guests have that.
A first control, with a guest that did no I/O, showed nothing in 20 migrations, and nearly put the blame back on us.

Two runs reported a damaged file, whose checksum had 33 digits: QEMU logs a character twice when a console's socket is full. The console
is now a plain file.
