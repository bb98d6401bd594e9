# Sharing a device with guests

Date: 2027-01-05. Status: in force.

## The rule

A drive serves requests roughly in their order of arrival, so each side's share of a busy drive is its share of the queue. The copies on a drive may therefore
queue about as much as its guests do: 512 KiB, and 64 KiB more for each request that guests have lately had at once, up to 2 MiB. That limit shrinks in proportion
once a staged write has waited for more than 18 ms. The rule is in `volume/drive_queue/rule.rs`. It replaces a fixed limit and, before that, a feedback loop, which are both described below.

## How it was chosen

The fixed limit gave the copies 512 KiB whenever any guest was busy. That suits one small guest, but a crowd of guests then had nearly all of the queue.
`life-random` took 2.87 times its wire limit, and `life-host` 1.74. All the figures in this section are single runs on a Zen 3 machine, whose drives in memory
are saturated by these workloads. A Zen 5 machine has room to spare, and shows much smaller differences.

| `life-random` at 0.4 of its size | time over the wire limit | the guest's worst 2 s |
| --- | --- | --- |
| yield once a staged write has waited 13 ms; 64 staged writes on the drive at once | 1.76 | |
| yield after 18 ms; 64 at once | 1.50 | |
| **yield after 18 ms; 128 at once** | 1.33 | 0.99 |
| never yield | 1.23 | 0.75 |

Yielding any later would bring a guest's stall close to its limit of 25 ms. The depth matters because a small write takes about 1 ms beside the copy's reads.
At a depth of 64, the drive then takes at most 64,000 a second, and the guest writes 73,000. So the staged writes were always late, and the copy always yielded.
A larger window for mirrored writes gained nothing.

**The loser: resting beside a serial guest** (cadbb3a). A guest that flushes each write makes one request after another, so any queue at all slows it. The rival rule
let the copies use the drive fully for a few milliseconds, and then left it to such a guest for as long.

| `life-commits` | time over the wire limit | the guest's share of the bare drive's commits |
| --- | --- | --- |
| bursts of 2 ms | 1.97 | 0.37 |
| bursts of 5 ms | 1.84, 1.88 | 0.42, 0.47 |
| bursts of 12 ms | 1.49 | 0.30 |
| **no rests** | 1.26 | 0.28 |

No length of burst reached the guest's target of 0.6, and each missed the time's target of 1.3. So the simpler rule was kept.

**Wrong guesses.**

- We first counted the guests' requests at the instant of each decision. They come in bursts, so that count was usually zero or one, and `life-host` took 2.02. The highest count of the last 10 to 20 ms gave 1.36 to 1.49.
- We charged a destination's writes like a source's reads, and `life-host` took 4.6. A write into a hole spends most of its time in the file system and not on the drive, so it now counts as a quarter of its size.

## A fixed limit (superseded)

The feedback loop guessed at a queue that the page cache hid, and it took seconds to settle. With direct I/O the queue is known: a guest's request waits
behind what the copies have given the drive. So the next rule bounded that. These figures are from a prototype with a drive in memory:

| the copy's requests | copy, GB/s | the share of a guest that reads at depth 1 | its p99 |
| --- | --- | --- | --- |
| two of 128 KiB | 2.3 | 86% | 0.25 ms |
| **two of 256 KiB**, while guests wait | 3.1 | 62% | 0.38 ms |
| **four of 512 KiB**, otherwise | 3.1 | 36% | 1 ms |
| eight of 1 MiB | 3.1 | 21% | 2.7 ms |

The prototype had a third state, with one read of 512 KiB while staged writes waited. That is as many bytes as two of 256 KiB, so the two states
are one here. The rule's price is that it cannot spare a guest on a device that serves one request at a time, as the loop could by copying less.

**A wrong guess: that the same limit suits the destination.** A receiver waits for all of a turn's writes before it starts the next, and a write
into a hole passes through a kernel worker. These runs moved an idle disk of 3 GiB at 25 Gb/s to a host with the two guests of `life-host`, on a
machine that was overloaded:

| written in one turn | time over the wire limit, each run | the worst guest's share |
| --- | --- | --- |
| 512 KiB | 2.49, 1.89, 1.86 | 0.91, 1.00, 1.00 |
| 1 MiB | 1.21, 2.36, 1.14 | 1.00 |
| **2 MiB** | 1.64, 1.21, 1.19 | 1.00 |
| no limit | 1.17 | 1.00 |

**Another wrong guess: that copies could share a drive in order of arrival.** The controller admits several moves because the link goes to them
strictly by rank. When a drive was the bottleneck, all twelve moves of `life-host` advanced together instead, and every guest was mirrored
until the end. Now a copy that keeps a drive full holds later ones off it (`pacing/precedence.rs`). At an eighth of that workload's size, with the
image still in the page cache, the bytes sent fell from 1.58 to 1.11 times the data, and the time from 4.8 to 3.1 times the wire limit, in one run each.

## The feedback loop (superseded)

**The problem.** With a fast link, copying took all that the disk gave. A guest that flushed kept a tenth of its throughput, since each of its
syncs queued behind tens of megabytes. `fio` alone showed that the test machine's device serves one request at a time, so no order of requests
could help, and only copying less:

| a direct copy beside it, MB/s | 0 | 100 | 300 | 600 | 800 |
| --- | --- | --- | --- | --- | --- |
| a writer that flushes every 128 KiB, MB/s | 500 | 382 | 260 | 97 | 52 |

## What says that a guest suffers

| signal | why not |
| --- | --- |
| its latency | any copying triples it, also for a guest that has time to spare |
| its throughput | it falls whenever the guest has less to do |
| the kernel's I/O priorities | they order only what waits in the scheduler, and a deep device takes everything at once |
| **it waits for over half of its time, and does less than before the copying** | |

Only the last was built. The agent judges each guest ten times a second, and a destination tells its senders. Bulk copy then backs off by a
quarter and creeps up again. It keeps a quarter of its best rate, and at least 100 MB/s. Mirrored writes and a standby's catch-up never yield.

One run each:

| | before: time; the worst guest overall, and in its worst 2 s | after |
| --- | --- | --- |
| 8 GiB, 25 Gb/s, a guest that flushes 100 MB/s | 11 s; 0.10, 0.07 | 37 s; 0.59, 0.49 |
| the same at 50 MB/s | | 23 s; 0.99, 0.91 |
| `mixed`, on a slow day | 1.05; 0.74, 0.58 | 1.38; 1.00, 0.93 |
| `mixed`, on a fast one | 1.05; 0.94, 0.89 | 1.07; 1.00, 0.94 |

So guests are spared at the cost of time, which is the order that the brief gives them.

## What went wrong

- **Reacting to each slow moment** took `flushy` from 1.066 to 1.085, for guests that had made up their loss unaided. A guest may now fall 60 ms of
  work behind first: 1.072.
- **Not every loss is the copy's.** While its disk is tracked, a guest's flush takes two syncs. One with no rate of its own (`greedy`) keeps about 60%,
  however slow the copy, and would have held it at a quarter for the whole move. After 2 s of that, the guest is only kept from losing a further fifth.
  At first that was for good, and a slow start then left a guest at 0.87 through a whole move. It now lapses, after 4 s and then twice as long each time.
  On `greedy`'s two small disks those seconds show: 1.42 against 1.16, for no gain.
- **We blamed our write-back for a sequential guest's stalls** on a 20 GiB disk, and bounded its slices by what is dirty in them. That is kept, as a slice of a
  2 TiB disk could hold 660 MB, but it cured nothing. Plain `fio` then showed the device itself falling from 1.2 GB/s to 330 MB/s after 17 GB of new data.
- **The same gentleness at the destination** (bc7bf92) took `random`'s CPU from 6.0 to 7.8 s/GiB and helped no guest. That figure varies nearly as much
  between runs, and no workload has guests on a destination, so this is weakly shown.
- **Writing a range back so as to read it directly** (59436bd) changed neither time nor CPU by more than the noise. Clean, cold ranges are read directly.

**A guest that never flushes feels nothing until too late.** Under full-speed copying, a random writer's dirty pages outgrew our write-back, and the sync that
ended it held the guest at 8% for 3 s. A background sync that has run for over 4.4 s now counts as strain. On 20 GiB at 100 MB/s, that took the worst 2 s from 0.08
to 0.97, in one run each. An earlier run without it had 0.95, so the device's mood has a part in this.

One slow moment also used to end eager mirroring for good, so that a sequential guest's writes were all read back later. It is now tried again.

## Direct I/O for guests

It would rule out [a torn sector](bugs.md#a-torn-sector), and keep a guest from running ahead in the cache. c8852cc has it, with a thread for each
write, and a tracked disk's writes one after the other. `crowded` then left 11 of 20 disks after 60 s, with the worst guest at 0.64 and 25.7 CPU s/GiB.
Batching would help, but not enough: the device takes 137,000 small writes a second at best, `crowded`'s guests ask for 51,000 of those beside 390 MB/s of
larger ones, and the copy needs a third of its time. The cache merges what queued guests write, and that is what makes the room.
