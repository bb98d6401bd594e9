# Passes, mirroring, and when the guest waits

Date: 2027-01-04. Status: in force.

**The problem.** A move must end whatever the guest writes, at the least cost in bytes and to the guest.

## Does a mirrored write wait for the destination?

QEMU's does, and its guests starve behind bulk data. No promise needs the wait: "go" comes after the last write on the same ordered
stream. So a write waits only when the guest is a whole window ahead (150 ms of the link, at most 32 MiB), and copying keeps an eighth
of the stream. This departs from the first design, in which an active mirror acknowledged only what both sides had. A sync standby does
wait for each write.

## Passes first, or mirror from the start?

`random`, one run each on one machine. The first three are 49febcb, with `TIDEWATER_EXPERIMENT=eager` for the third.

| policy | time / wire limit | bytes / data | worst 2 s | longest stall |
| --- | --- | --- | --- | --- |
| baseline: passes, through the page cache | 1.39 | 1.29 | 0.87 | 262 ms |
| passes, with the [new data path](data-path.md) | 1.32 | 1.27 | 0.97 | 54 ms |
| always mirror | 1.25 | 1.23 | 0.96 | 75 ms |
| mirror until rewrites show (196cb69; kept) | 1.26 | 1.23 | 0.99 | 21 ms |

We had expected a tie, as the fluid model gives about 1.21 for both. Passes lose because each takes time in which more is dirtied, and
they would lose by more on a disk too large to cache, where each dirty block is a cold read. But a hot region that is mirrored is sent
again at every rewrite. So a move starts by mirroring, samples how often blocks are rewritten, and turns to passes above 40%, or if the
guest outruns the link. `skewed` then took 1.07 times its wire limit. Always mirroring was not run on `skewed`.

## Hot regions last

We first left this out, since `skewed` sends only 7% extra in all. Then we measured it: `random`, with nine tenths of the writes in one tenth of
the disk (`random_distribution` of `zoned:90/10:10/90`). One run each.

| | time / wire limit |
| --- | --- |
| the hot tenth at the start of the disk | 1.207 |
| at its end, which is the most that any order could gain | 1.047 |
| at its start, and left for last (kept) | 1.059 |

A move has no history when it starts, so every volume counts its writes in 512 slices. The first pass marks a slice dirty, and does not send it,
if it has three times the mean. That needs no new state on disk. The simulation catches a build that forgets the mark.

## The region in front of a sequential writer

A guest that writes sequentially overwrites what the first pass has just sent, and then all of that crosses the link twice. The heat map therefore also finds the guest's main
sequential stream, and the first pass leaves the quarter of the disk in front of that stream for later. By then the guest has rewritten part of it, and those writes were mirrored.
In single runs of `life-sequential` at half its size, the bytes sent fell from 1.126 to 1.027 times the data, and the time from 1.20 to 1.09 times the wire limit.

## Guests that outrun the link

When guests write faster than the link, a move can end only by slowing them, and the harder it does so the sooner it ends. We chose to favour the guests: a move slows its own guest only
once further passes would gain nothing, only to the pace of its stream, and never another disk's guest. `outrun`, whose one guest is faster than its link, takes 3.1 times
its wire limit in this way, and that guest keeps 0.74 of its rate in its worst 2 s. An evacuation that is slow can be seen and waited for, whereas a starved guest is a customer's outage.
An operator who needs it sooner can limit the disk's bandwidth.

## The sync before the pause

The destination must sync at "go", so it syncs beforehand. That was wrong twice, and both times only on a slow disk:

1. The sync ran inside the stream. Past 600 ms it looked like a stall, mirroring stopped, the guest dirtied the disk again, and the
   move went round for ever. It became a run-up of checkpoints beside the stream, which slows the guest only if the rounds stay long.
2. A round ended when no checkpoint was outstanding, but a routine one was cut every second. With syncs slower than that, no round
   ended: one 307 MiB disk had sent 1.5 GB. We first blamed the saturated disk alone, since the same run on tmpfs took 1.055 times the
   wire limit. Routine cuts now pause during the run-up.

Two later changes shorten what the guest feels:

- A guest that outran the link was stopped while its whole window drained: 160 ms in `outrun`. It now goes on at half the pace: 23 ms.
- On a slower disk, handoffs that met the kernel's periodic write-back took 300 to 480 ms. The next move has the link meanwhile, so waiting
  is nearly free, and a handoff is put off by up to 2 s while either side's syncs are long. The longest in nine later runs that finished was 159 ms.

## Sharing the link

One token bucket for each link, whose level is also its priority queue: guests, then standbys, then moves by rank, each waiting for a
higher level. A move that can't use its turn leaves it to the next within 4 ms, so two admitted moves keep a link full. Bulk is paced
when it is claimed, before it joins the stream, so a guest's writes never queue behind bulk that is waiting for tokens.

Each window was at first 150 ms of the whole link, so twenty moves that mirrored at once queued for seconds, and hardly handed over. A window is
now that of a stream's share, among those that are waiting. With that, and with "little left" measured in windows, all at once went from 16.5 times
the wire limit (250 hosts, on a busy machine) to 6.4 (2,000).

## Finding the rate

Without `--uplink`, the delay of frames can't tell a full link from a slow disk at the other end. The kernel can: it says how much waits in a
socket and on the way, and for how long the peer's window was the limit. `mirror/src/discovery.rs` paces at the best rate that was delivered while
a queue stood, offers 15% more twice a second, and 10% less until the queue has gone. Two simpler rules failed on paper:

- Pacing a little above the measured rate lets the second move keep what it takes in each period, until the two share evenly.
- Cutting for as long as any socket has a queue lets one bad path starve the rest. So cuts end after four periods.

A rate that was found may be wrong, so it holds back only bulk copy. `crowded` took 1.10 times the wire limit without `--uplink`, and 1.06 with it.
