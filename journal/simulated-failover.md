# The simulation runs a sync standby, its failover and the attachment fence

Date: 2027-01-04. Status: in force.

## The problem

The simulation ran the real handoff, but its standby was asynchronous and its guest bypassed the gate. The model checker
ran the enrollment, the failover and the fence without data. So no seeded test could show that a write which a guest was
told about is really on the standby that takes over. One defect had been of just that kind: the standby read
`lost_writes` before it fenced the owner, although the sync that fencing makes can be what loses the writes.

## Options

For the hosts:

1. Extend `World`. Its guest makes one request at a time, and both ends of a handoff learn the result together. A silent
   owner that keeps running breaks both assumptions, and every existing check would have had to change.
2. Add a second kind of history, with two hosts that learn only through their own queues. It shares the disk, the
   stream and the registry with the first. We chose this, at the cost of a second driver for the machine.

For the guests' requests, whose flushes go to `spawn_blocking`:

1. Imitate `Volume::execute`. The order of the flush and the waits for the standby is what needs checking, so we did not.
2. Add a switch to `volume` that runs blocking work inline. That puts test code into the product, and removes a queue.
3. Give each history a tokio runtime with one blocking thread, and keep that thread occupied except while a step waits
   for it. We chose this. Two traced runs of one seed were identical.

## Numbers

A sample of 300 histories had 4,333 acknowledged writes, 982 requests refused by the fence, 663 accepted in-sync marks,
99 handoffs and 201 failovers. Of the failovers, 79 admitted a possible loss. Seeds 0..40,000 pass, and found no bug in
the product. The test runs 3,000. Each flaw below was put in by hand, and the test then failed.

| flaw | failing seed reported | broken promise |
| --- | --- | --- |
| the machine ignores the `lost_writes` that is read after the fence | 535 | every acknowledged write is kept, or the loss is admitted |
| the owner stops waiting for the standby without a compare-and-swap | 7 | the same |
| a stale owner releases the requests that wait for the standby | 23 | the same |
| a request does not wait for a fresh reply from the standby | 185 | the old owner acknowledges nothing after a promotion |
| the gate admits a fenced guest | 0 | a guest cannot write once its successor has written |

The first flaw is the hardest to reach, because a sync must fail during the fence itself. The history therefore often
arms a fault on the standby's device just as it asks for a promotion.

## What failed

"The old owner acknowledges nothing after the failover" is too strong as it stands. The standby can confirm a write just
before it fences the owner, and the reply can reach the guest later. The check forbids replies to requests that were
submitted after the promotion, and requires the new owner to have every write that is acknowledged late.

Two failures were mistakes in the new driver. It stepped the machine of a process that had died, while dropping the
effects, and so delivered the result of an operation that had been replaced. It also queued an operation's result once
for each poll, so that the queue grew faster than it was read and a handoff never ended.
