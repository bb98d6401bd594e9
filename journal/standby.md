# Cutting and staging a standby's points

Date: 2027-01-04. Status: in force.

**The problem.** A standby must equal one instant of the disk at all times, also during a long catch-up and a power cut, without
holding the guest back.

## Cutting

| option | cost |
| --- | --- |
| bitmap snapshots, with copy-before-write | each block is read back; a write to a frozen block first reads the old data; a sync standby needs a second mechanism |
| an ordered write stream | memory for one point's writes; a rewrite would be sent twice unless it is merged |

Only the stream was built. Tracking ([tracking.md](tracking.md)) had already put writes in a total order and in memory, so the choice was
not unclear: points are batch boundaries, the queue drops a write that a later one replaces, and a sync standby is the same stream
with a point for each batch. When the queue passes 64 MiB it turns into dirty blocks, and a catch-up follows.

The trap is that a block which is read late can hold part of a batch that the stream has not got yet. So a point is marked only when no
claim is open, and the stream has reached the last batch that any read may have seen.

## Staging

A journal alone grows with every rewrite during a catch-up. A sparse overlay alone costs allocations and an index sync for each small
point. So there are both. At first every catch-up went to the overlay; [catch-up.md](catch-up.md) says why few do now.

## Measured

`tidewater-bench standby --seconds 6`, one run at 196cb69, both copies on one disk:

| guest | MB/s | share kept | true lag, p99 | on the wire / written | standby's write amplification |
| --- | --- | --- | --- | --- | --- |
| sequential | 300 | 1.00 | 0.27 s | 1.00 | 2.0 |
| random 4 KiB, a fifth of the disk's rate | 76 | 1.00 | 0.27 s | 1.01 | 2.0 |
| rewriting one MiB | 30 | 1.00 | 0.21 s | 0.17 | 0.18 |

## What went wrong

- Damage to the journal's last record passed for a tail torn by a power cut, and left the image between two points. The simulation
  found it. The journal is now marked as synced before anything is folded.
- An owner that could send but not hear won the swap that unlists its sync standby, and never learnt of it. Then neither could serve. The
  outside check found it. The owner now shows that an answer gets through before it asks.
- A long fold looked like a dead peer, and the owner reconnected every 10 s. The receiver now says that it is busy.

## A standby that was rolled back

**The problem.** The outside check twice found a lag of a few seconds reported for a standby that had come back half a minute old.

**A wrong guess.** We took it for an error of the controller's, and had it distrust the owner's figure while the standby's position was below its
highest (0c8dadc). The next run failed as before. The log showed the alert firing with the right figure, and clearing just after the owner had
reconnected, so the position had recovered while the point had not.

**The cause.** A copy's durable position was the later of its point and its checkpoint, and a catch-up's checkpoints carry the owner's present
position. The same position decides whether a standby may be read, or promoted over a dead owner. So a rolled-back sync standby that was still
listed, and had saved one checkpoint of its catch-up, could have been promoted with its old point. That was never seen, and would have lost flushed
writes. A standby's position is now its point's. The checkpoint still counts as evidence against an owner that was rolled back.

That left a new leader, which knows no highest position, and an owner that repeats its old figure until it notices that the stream is dead.

| whose figure is credited | cost |
| --- | --- |
| only one for a position that the standby has itself reported | a second more of lag on every busy disk |
| one that no later report of the standby's contradicts | wrong for up to a second after an election |
| one for the same opening of the copy, or for a position that it still has (kept) | a random number in two reports |

## Damage that is found while a stream runs

A standby that finds its journal or its spill damaged drops them, gives up its recovery point and its checkpoint, and is compared by hash. That was written for the
time between streams, but three callers reach it during one: the point that seals a spill, a promotion's cutover, and a reader that opens the standby. Each carried on.
The stream then stored a checkpoint or a point over an image that lacked acknowledged writes, and a promotion could complete with such an image. The standby now
remembers that it has dropped writes, and refuses every point, checkpoint and cutover until a new stream begins.
