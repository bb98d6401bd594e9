# The copy's task decides how long a stream lives, and whether it may hold a guest

Date: 2027-01-05. Status: in force.

## The problem

The state machine of a copy ([copy-task](copy-task.md)) knew nothing of streams, backpressure or shutdown. About 100,000 random faults
found nothing wrong there, but scripts that aimed one fault at one moment found six failures.

| what was done | what happened | runs |
| --- | --- | --- |
| The destination's thread stalled just before it passed on the cutover, and the source dialled again. | The old cutover was obeyed while the new stream ran. That stream overwrote flushed writes on the new owner. | 10 of 10 |
| The destination's sync hung at the cutover. | The source took the disk back, but its stream kept the guest under backpressure for all of the 42 s that were watched. | 7 of 8 |
| An agent was stopped in good order while requests waited for a sync standby. | The streams ended first, so the requests never did. The stop counted as a power cut. | 5 of 5 |
| The sync standby died during a handoff. | The owner would not drop it while draining, and the guest waited for 11 s instead of 1.5 s. | 8 of 8 |
| The owner's device hung, and the standby was promoted. | A guest on the owner's own host went on waiting for that device. | 3 of 3 |
| A standby had a power cut, caught up, and was promoted much later. | It admitted the old loss, which disconnected the guest. | 3 of 3 |

The model could not find the first, because it assumed what the agent did not do. In the model, a stream stopped writing by itself when
its replica asked for an epoch, and a new stream erased the old one's cutover.

## The rules

1. **A stream lasts only for as long as the replica would accept it.** The ownership machine orders `EndInbound` whenever that stops being
   true: before the fence rises, before the copy asks for an epoch, and when the copy is retired.
2. **A cutover is the result of its stream.** It is delivered only after that stream has stopped writing, and never once the stream has been
   ended. Any other event is dropped if its sender has gone.
3. **A volume that has won an epoch refuses replicated writes.** The first two rules should make this unreachable.
4. **Backpressure is a grant.** The machine names the one stream that may slow the guest, which is a live stream to a move's destination. The
   task takes the grant back without that stream's help.
5. **A stream that is stuck counts as lost.** The agent gives the stream's thread an empty task every 0.5 s, and waits 1.5 s for it. A read
   from the image gets the same 1.5 s. A lost stream has no grant, and a lost sync standby is dropped.
6. **An attempt that is given up after its cutover ends its stream.**
7. **An owner drops a lost standby even while it drains.** The new epoch ends the attempt.
8. **A stopping copy lets its requests finish before it ends its streams.** After 2 s it fails those that still wait for the standby. They were
   never acknowledged, so the stop is clean even if the standby is dead.
9. **A request waits for a copy only until the record names another owner,** and for 0.5 s more. That needs no help from the copy's task, which
   may be waiting for the same device.
10. **A replica's loss of writes ends when a stream makes it good,** at that stream's first recovery point or at a cutover.

The times in these rules bound a guest's wait. No promise depends on them.

## Options

| question | chosen | the other option, and why not |
| --- | --- | --- |
| Does every attempt that is given up end its stream? | Only one that got as far as the cutover. | In a promotion the stream is the sync standby's. Ending it after a slow drain would drop the standby that is about to be needed. An outage of the controllers would also restart the stream at every retry. |
| When does that stream end? | When the source has the disk back. | If it ended at the timeout, the source would dial again and cancel the cutover. When the source has lost the controllers, a slow destination is the only copy that can still win. |
| Is a stuck stream ended? | No, it only counts as lost. | Opening a stream can take longer than 1.5 s on a busy device, and such a stream would never get started. |
| How is a stuck stream noticed? | By probing its thread, which costs two wake-ups a second for each stream. | A limit that has not risen for some time looks the same as a large write on a slow link, and that move would never converge. |
| How is a guest freed from a hung former owner? | The request itself watches the record. | The gate could refuse at once. But a copy that refuses can be recovered from, so it must first store whether it was overtaken, and that store hangs too. |
| Is a stop an input of the machine? | No, it is a fixed sequence in the task. | Its steps are the same in every state, and to every other host it looks like a crash, which the model has. |
| Does the simulation run the real task? | No. The real task runs under scripted events in the agent's tests. | The task uses threads, sockets and timers, so a seed would no longer replay. The simulation therefore keeps its own two drivers. |

These were weighed by argument, and only the chosen ones were built. In two rounds of 60 handoffs on a loaded machine, with debug builds, the
median pause was 2.4 and 2.4 ms before these rules, and 2.4 and 2.0 ms with them.

## How it is checked

`crates/agent/src/copy/tests` runs three real tasks, with their volumes and streams, in one process. The test plays the registry and hangs a
device at a chosen moment, and no guest's request may take more than 9 s. The acceptance tests stall a stream's thread for good.

In the model, a stream now writes until `EndInbound` ends it. The model has two new promises: a finished attempt holds no guest, and a lost
standby is dropped without waiting for a drain. It finds a violation if the first two rules are taken out together, or the sixth, or the seventh.
It has no clock, so it does not cover the probe or the stop. Its largest search now has 1,162,017 states, where the largest had 1,012,554.

## What went wrong on the way

- The first version answered the cutover with a new frame writer, whose numbering began again. The source could not read the answer, and
  learned the result from the registry instead. Every existing test passed. The first scripted test that read the answer found it.
- The first test of the second rule passed on the old code. It looked for the answer to the cutover, and the old code obeyed the cutover
  without answering. It now asks the copy whether it is claiming the disk.
- The test of a stuck read also passed at first, after 60 s, when the receiver gave up on the silent stream. It now bounds each write.
- A standby that lost acknowledged writes through a failed sync of its journal forgot that at an orderly stop. This was found by reading for
  the tenth rule, and a story in the simulation confirmed it.

## An owner whose own device hangs

The ninth rule was first tested by promoting at once. A later reading found that waiting made it worse. A write reaches the stream only after
the owner has applied it, so a hung device looked like a standby that did not confirm. After 10 s the owner dropped its healthy standby.

| what hung on the owner, for 13 s, while a guest wrote | before | now |
| --- | --- | --- |
| the intent log's sync, or writes to the image | The standby was dropped, and the promotion never ended. | The promotion succeeds. |
| every sync | The promotion succeeded, because the owner could not store its claim. If the device recovered instead, the standby was dropped. | The standby stays in sync. |

The owner's claim also raced with the failover. The standby's fence ends the stream, so the owner saw a lost standby. With the image's
sync hung, and a standby whose syncs took 0.1 s, the owner won. Two rules were missing.

11. **A standby is late only with what the owner has applied.** The wait for a confirmation is timed from then.
12. **An owner drops no standby while guests' work is waiting for its own device.** That holds also when the standby has fenced it. A device that
    works soon runs out of work, because every request goes on to wait for the standby.

| other option | why not |
| --- | --- |
| The owner holds back for a while during a promotion. | A slow failover would still lose, and a guest would wait that much longer for a standby that has died. |
| The owner syncs its image before it drops a standby. | Every guest whose standby dies would wait for that sync. |

The cost is that a dead standby is dropped only once the flushes that are under way have ended, and up to 0.1 s after that. An owner that
cannot apply a staged write, even for lack of space, now keeps its guest waiting. It used to drop the standby and then serve reads.

## What remains

- A stream whose thread or read is stuck still costs the standby its place, if no guest is waiting for the device. The owner can then serve alone.
- A replica must wait for a stuck *receiving* thread before it may fence or own the disk, because that thread may be in the middle of a write.
- A write into the page cache runs on its connection's own thread. If that call itself hangs, a promotion does not free that connection.
- A guest that ran ahead while its stream was stuck waits for that lag once the stream recovers. The lag is at most the mirror queue's 64 MiB.
