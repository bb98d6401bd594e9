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

`ownership/plain_writer.rs` has it, and `ownership/tests/plain_writer.rs` tries every history of twelve steps, with two clients, an attachment, a revert and three faults.
The owner gives a waiting address a random *ticket*, which any write from another address voids. The write is sent again with its ticket, and fails if that is void, so it never lands over a later one.
The first design counted writes, and compared the count before the write was sent again. That [let it land late](bugs/waiting-write-lands-late.md), and [failed it at every handoff](bugs/handoff-fails-the-write-of-a-migrated-guest.md).

A wait begins with the owner's first answer. A write that is held up before that cannot be told from one that was made later.

This replaces no older mechanism. Stamps and the order of connections keep a dead client's write from a successor at the same address, which this rule lets in.

## A stored writer

At first the writer's place was only in the owner's memory. It lingered for 3 s without a session, and crossed a handoff in a message that could be lost. Testers [got a second writer past it](bugs/second-plain-writer-passes-the-first.md) in seven ways.

| where to keep the writer | verdict |
| --- | --- |
| In the disk's record | Each tool would need a controller, and would cost the registry two changes. |
| Among the attachments, which are stored and replicated already | Only the registry adds to those. A copy whose list is ahead of the record calls for a roll call. |
| With the client's own agent | The revert must know of it just when that agent is dead. |
| In the cutover message | The standby needs it too, so a message of its own is needed anyway. A handoff that waits for that message's answer is as safe, and keeps the sync out of its pause. |
| **In a file of the copy, sent to standbys and destinations** | Chosen. |

The note lists connections, and not only an address. An address alone cannot say whether the client that now writes is the one that has lost the disk meanwhile, nor whether all its connections have been closed.
Each connection's agent says farewell until some owner has heard it. A goodbye on the session was lost whenever the disk was between owners, which would now keep a revert back for good.

Only a reply that promises durability waits for the note. Holding the first write itself was the first plan, but a write that is only staged must not begin to depend on the drive. A client that reconnects by itself has all its writes made durable, so it is always covered.
If the drive refuses the note, the client goes on, and the note is tried again. Its agent names the connection to every later owner, so a rival could get in only after a second fault, and the first client would then get errors unless that rival had already left.

An owner that is rebuilt from its standby fetches the note with the image.

Silence is no evidence, so a writer that is out of reach for 5 s is not forgotten but *ousted*. All its later requests fail. Each owner counts those 5 s anew.

## Handoffs in quick succession

`plain_writers_take_turns.py` hands its disk over about eight times a second, and failed now and then under load, in two ways. Both came from the 3 s for which a place lingered.

- **A write landed while the first client was connected.** That client's agent makes a route at most every 250 ms, so it could miss every owner for 3 s, and each owner passed on only the rest of that time.
- **A write that had waited got EIO.** If a handoff cut its answer off, and the next refusal came more than 3 s later, it could have landed and lost its place since. A connection that has lost its place is now told so, and a mere refusal means that it may wait.
  The model found a second way: a copy that won two epochs with no question in between voided its tickets.

No log of a failed play shows which of these it met.

## Cost and remainder

A connection costs one sync of a small file, and one handshake with each sync standby, at its first flush. Its end costs as much in the background. A handoff opens one more connection before its pause, if a plain client has ever written the disk.
A rival waits 5 s for a writer whose agent is out of reach, where it waited 3 s or not at all.

Two clients at one address both write. Until `upgrade finish` no standby has the note. A guest therefore belongs on an attachment.
