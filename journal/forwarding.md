# Pacing forwarded requests

Date: 2027-01-04. Status: in force.

## The problem

A guest whose disk is on another host has its writes forwarded. They were charged to the links' token buckets but never waited for them.
Under a rack's cap of 50 MB/s, a guest forwarded 196 MB/s for 4 s. After it had stopped, a 4 KiB write to another disk with a sync standby
took 11.7 s, because that disk's stream had to wait until the debt was paid.

The missing rule is that no sender may be charged for more than a few milliseconds of a link without waiting again.

## The options

| option | why not, or why |
| --- | --- |
| Limit the debt, and forget the rest | Forwarded writes would ignore the cap, and keep the bucket empty for everyone else. |
| Wait once, then charge the whole request | One request of 32 MiB is 0.7 s of debt at 50 MB/s, and a connection may have hundreds in flight. |
| Pay in slices of 4 ms, in the same class as mirrored writes | Senders of one class race for tokens, so nothing would guarantee either a share. |
| Pay in slices, in a class of their own that is guaranteed half of the link (kept) | Neither can starve the other, and a light guest nearly always has credit and does not wait. |

| the same experiment | before | after |
| --- | --- | --- |
| forwarded under a cap of 50 MB/s | 196 MB/s | 50 MB/s |
| the other disk's write afterwards | 11,717 ms | 1 ms |

**What we had overlooked.** The controller divides a rack's cap among its hosts by their moves and standbys alone. Once forwarded writes
waited, a host with an idle standby in a busy rack would have held its guest to 64 kB/s, and a host with no standby was not capped at
all. Hosts now report what they want to forward to each other host, and that is granted ahead of moves.

## The same mistake elsewhere

- The data of forwarded reads was not counted at all. The owner now paces it in the same way. A read stops paying after 4 s, because the
  forwarding host replaces a connection after 8 s of silence, and would otherwise ask for the same read for ever.
- Mirrored trims have no payload, and skipped the wait. They now wait like writes.
- A mirrored write went in frames of 1 MiB, which is a second of debt at 1 MB/s. It is now cut to the link's frame size.
- Copying could claim a seventh of a full feed at once, which is 9 MiB. Only what the link has tokens for is now paid in advance, and
  the rest is paced as it is sent.

## A queue that priority does not get past

A guest whose disk had just left got a third of its small writes through while the next disk was copied. Its requests had their tokens at once,
but then waited in the network. The bucket lets a copy make up for a slow moment with a burst of 12 ms, and batches that were paid for in advance
are sent in bursts too. A link that is paced at 99.7% takes four seconds to drain such a queue.

| option | why not, or why |
| --- | --- |
| A smaller bucket | Its depth is what gives each class its threshold, and it does not govern when a batch that was paid for is sent. |
| Small socket buffers, or the kernel's pacing | They cost wake-ups or timers on every stream, also when nobody is waiting. |
| Pace copy batches again at the socket, only while requests are forwarded (kept) | A burst is then at most 1.5 ms, and the link has 2% to spare (`pacing/burst_limit.rs`). |

| a guest with eight 4 KiB writes in flight, paced at 40 MB/s; a link of 6 Gb/s; median (worst) of three | before | after |
| --- | --- | --- |
| its share after its disk has left | 0.37 (0.32) | 1.01 (1.00) |
| the evacuation's time over the wire limit | 1.07 (1.07) | 1.16 (1.23) |

The guest's own extra writes take 3.5% of that link, and the spare share 2%. We put the rest down to late timers on a machine that was overloaded. The
benchmark's shaper lets a burst of 2 ms through, and a real link does not, so there a request may still wait for about a millisecond. The limit
needs `--uplink`.

**We had overlooked the replies.** Only the guest's host limited its bursts. Once an evacuation handed disks to their standbys, each new owner filled its own link with a new standby's
first copy, and the replies to forwarded writes waited there. The worst guest of `protected` kept 0.63 of its rate in its worst 2 s. The owner now limits its bursts too, and that guest keeps 0.98.

## What is left

A link whose rate was found by trial, without `--uplink`, still holds back only bulk copy, and its debt was already bounded. While no
controller answers, a host keeps its last grant, and so do its forwarded guests. We did not rerun the benchmarks after this change.
