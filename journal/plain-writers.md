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

## Handoffs in quick succession

`plain_writers_take_turns.py` hands its disk over about eight times a second, and failed in two whole runs of the suite in a row, with EIO for a write that had waited. More plays showed three things.

- **Under load it still fails now and then.** One of eight plays beside the suite got EIO. One of 24 on starved cores had a write land while the first client was connected.
  That client's agent makes a route at most every 250 ms, so it has probably missed every owner for 3 s. The logs do not show that.
- **The EIO has no proved cause.** A source that gave up on passing the tickets was one, and is fixed. A write whose first answer a handoff had cut off also failed at the next owner's refusal.
  It now waits, if that refusal comes within 3 s, in which its own place cannot have lapsed. A first version had no such limit, and a review found that it could land twice around another's write.
  None of 48 later plays got EIO, but none took that path either, so the change is only reasoned. Both ways to an EIO are now logged.
- **On an idle machine each turn takes 17 s,** and not 3. An inherited place's time runs only from the first look at it, and most of these owners have none before they hand over.
