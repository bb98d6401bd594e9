# One address at a time writes through a plain export

Date: 2027-01-10. Status: in force.

## The problem

The README's first example gave guests the plain export. Two QEMUs that were given it both wrote, with no alert. Tools need that export to stay writable, with several connections and with no controller.

## Options

Only the last was built. The others were judged from the code.

| option | verdict |
| --- | --- |
| Plain exports only read, unless a disk asks otherwise | It breaks every script that fills a disk. |
| The first write takes an attachment in the registry | A write would need a controller, and a tool that dies would leave the disk attached. |
| The second write waits at the owner | It would count as begun in [the order of connections](hang-ups.md), so every newer connection would wait for it, even a reader or the first client's own. |
| The second write is refused | A VM that has been restarted elsewhere would get errors while its predecessor's connection is still closing. |
| **The owner refuses it, and its own agent keeps it and asks again** | Chosen. |

## The rule

`ownership/plain_writer.rs` has it, and `ownership/tests/plain_writer.rs` tries every history of seven steps with two clients, broken sessions, attachments, and handoffs that succeed or fail.
The owner gives a waiting address a random *ticket*, which any write from another address voids. The write is sent again with its ticket, and fails if that is void, so it never lands over a later one.
The first design counted writes, and compared the count before the write was sent again. That [let it land late](bugs/waiting-write-lands-late.md), and [failed it at every handoff](bugs/handoff-fails-the-write-of-a-migrated-guest.md).

A wait begins with the owner's first answer. A write that is held up before that cannot be told from one that was made later.

A second client's first request makes the first client's agent [open a new session](newcomers.md). So a place that ended with its session would be free at just the wrong moment, and it is kept for 3 s instead.
An agent whose client has gone says goodbye on the session, which ends the place at once. A place that a handoff has passed on is kept for its time even so.
That time began anew at each handoff at first, and a write then waited for 40 s while the disk was handed to and fro. Only what is left of it is passed on now.
A handoff's destination is told of the writer before the gate closes. Without that, the model finds two writers in three steps.

This replaces no older mechanism. Stamps and the order of connections keep a dead client's write from a successor at the same address, which this rule lets in.

## Cost and remainder

A handoff of a disk with such a writer opens one more connection, before its pause. A tool that follows one at another address waits for up to two minutes if that one's machine has vanished while idle, behind an agent that forwards for it (`plain_writer_changes.py vanishes`).
That agent does not know of the rival, and to probe every idle writer so sharply would disconnect guests that are only cut off for a moment.
At first that was so for any writer that was cut off, which a test of dead guests found. Now the first rival makes the owner's kernel probe the writer's connections, and they end after 5 s of silence from then on.
A forwarding agent that held a vanished guest's write still kept its place until TCP gave up on the probe, which `exports/dead_guests_write_lands_late.py hosts` found. It now gives the place up after 5 s without a sign of life, and keeps the guest's connection.

The place is kept only in memory. After a restart of the owner's agent or a failover, or once the writer's host has had no session for 3 s, the address that comes first gets it, and the other waits. Two clients at one address both write.
Until `upgrade finish`, the rule covers only clients of the owner's own agent, and raises no alert. A guest therefore belongs on an attachment.
