# What a move costs a guest, and rests

Date: 2027-01-08. Status: rests are built, and off by default. The agent's `--guest-slowdown` turns them on.

## The problem

A guest that waits for each request kept 0.2 to 0.4 of its rate beside a copy at 25 Gb/s. The target is 0.8, within 1.1 times the wire limit.

Unless a table says otherwise, the figures are single runs of `evacuate --tls --guests vhost --scale 0.125` on 32 quiet virtual cores of Zen 3. At that size an order's fixed 65 ms add 0.05 to every time.
A guest's rate before the order varied by a tenth between runs. The commits "Try spacing, convoys, priorities and processors for a copy's lanes" and "Try plain writes, allocation ahead and long slices for lanes" have the switches and the scripts.

## Where the time goes

A reader's cycle grows from about 90 to 310 µs. These are means from traces of the scheduler and the block layer.

| during the copy | µs |
| --- | --- |
| the guest's read, inside the block layer | 205 |
| one read of the copy there; 1.25 were under way on average | 232 |
| a committing guest's write there; 95 while the copy mostly rests | 230 |
| a guest's thread that wakes on an idle processor; on one that a lane is using | 12 to 20; 100 to 145 |

So two thirds of the cycle are spent in the drive, although the copy's queue is already short. The log costs a committing guest another fifth, as an async standby does. No lock of the agent is needed to explain the figures.

**The drive in memory is one processor.** Its worker copies the data, and its completions are a soft interrupt on the same processor, so a finished read even waits for requests that came after it.
Worker and interrupts ran for 50 to 60% of the time at the source, and for about 90% at the destination. This kernel also packs threads on few processors, so they waited behind lanes while most cores were idle.

On a drive that serves one request at a time, a guest with no pauses keeps at best about the time that the copy leaves. That is 0.4 to 0.5 here at the link's rate, unless the copy's requests fit between the guest's, and those were too dear.
So **0.8 and the wire limit cannot both be had on these drives.** A drive with parallel queues may allow both, and none has been measured.

## What was tried

| `life-readers` | time over the wire limit | the worst guest's share |
| --- | --- | --- |
| no change, three runs | 1.22, 1.21, 1.16 | 0.30, 0.29, 0.29 |
| one frame on the drive at a time | 2.51 | 0.45 |
| requests of 512 KiB, evenly spaced by a thread that spins: at the link's rate; at half; at a quarter | 1.15; 2.10; 4.09 | 0.31; 0.58; 0.75 |
| the same with 128 KiB | 1.56; 2.10; 3.92 | 0.40; 0.62; 0.77 |
| the same with 64 KiB, at the link's rate | 2.27 | 0.46 |
| two, and three, requests of 128 KiB at a time | 3.43; 2.61 | 0.54; 0.45 |
| convoys, in which all lanes read or write together every 1.5 ms; every 3 ms | 1.17; 1.22 | 0.23; 0.27 |
| lanes on processors of their own | 1.19 | 0.28 |
| lanes at `SCHED_IDLE`, two frames at a time | 1.62 | 0.47 |
| lanes at `SCHED_BATCH`, with slices of 20 ms | 1.15 | 0.28 |
| rests, for a loss of 15%; of 10% | 6.27; 9.85 | 0.68; 0.80 |
| *no change, but the drive completes requests on their submitter's processor (`rq_affinity` 2)* | 1.15 | 0.43 |

**Nearly every row lies near one curve: the guest's loss times the move's length is 0.8 to 1.4.** A guest pays for each byte that is copied, whatever the requests' size, depth or timing. We had expected small, even requests to leave that curve, and then convoys.
Spacing looks better than rests, but it spins for 6 to 10 CPU seconds a GiB. The last row changes the benchmark and not the product. It also lowered the rate before the order by a quarter, so it was not adopted.

## Rests

The copies run for some milliseconds, and then leave the drive alone. Each rest also shows what each guest does without them, so no guess about the drive is needed. A guest counts as harmed only if it both does less and waits longer.
The copies always keep the allowed share of the drive's time, so a move always ends. The source rests when it plans and the destination when it reads, so no thread blocks. Catch-ups and handoffs never rest.

- **A paced guest makes up its loss at the start of a rest,** and so looked as if it had lost most of its rate. `life-host` took 2.2 times the limit, with its worst guest at 0.97. Measuring only the rest's second half gave 1.77 and 0.95. Without rests it is 1.43 and 0.90.
- **A source's run lasted longer than planned,** probably because a rest fills the token bucket. The longest rest, of 80 ms, would then have been too short. Draining now counts towards the run.
- **Rests of 3 ms every 400 ms missed a committing guest in one run of two, and PostgreSQL in its only run.** They are now 6 ms every 200, the first comparison has no extra weight, and less of the loss has to show as waiting.

Before that last change, `serving --only moving` gave a reader and a committing guest 0.57 each with rests, and PostgreSQL kept 0.39 with one client and 0.61 with eight.
After it, on an overloaded Zen 5 machine, rests raised a committing guest from 0.54 to 0.75 and a reader from 0.26 to 0.43, for 3.5 times the time.

## Why they are off

They buy the guest's share with several times the move's length, and still do not reach 0.8. The guest loses more work in all, and is tracked for longer. One such guest would hold its host in a rollout six times as long as forecast.
An operator for whom one host's latency matters more can turn them on there.

## Why `life-random`, `life-host` and three drives miss the wire limit

- **The source's drive is saturated.** Its interrupt thread was running or waiting for the worker all of the time in both workloads, and a read of the copy took 0.85 to 1.4 ms. The 73,000 small writes and the copy together need about 1.25 times that processor, by estimate.
  Writes that are sent twice add only 6 to 8% in `life-random`, and 2 to 3% in `life-host`. The order of the disks and the tail were not timed apart.
- **The link's cap is not what limits three drives.** With no cap they carried 46 Gb/s, and with it 50. The lanes used 14 cores and waited for another 5, and the kernel's helpers for writes into holes waited three times as long as they ran.

| tried | `life-random`: 1.30 and 1.48 unchanged | `life-host`: 1.43 and 1.45 | `three-drives`: 1.96 |
| --- | --- | --- | --- |
| eight frames on the drive beside guests | 1.37 | 1.41 | |
| larger frames | 1.49 | 1.55 | 2.13 |
| lanes at `SCHED_BATCH`; at `SCHED_IDLE` | 1.39; 1.52 | not run; 1.48 | 1.91; 1.91 |
| lanes on processors of their own | | | 2.15 |
| `rq_affinity` 2 | 1.70 | 1.36 | 2.13 |

One drive at 100 Gb/s took 1.00 s for 4 GiB. Plain `pwritev` in place of the ring's helpers took 1.95 s, probably because ext4 then holds the file's lock until the write has ended. Allocating 32 MiB ahead took 0.94 s, and both together 1.01 s.
That does not pay for allocating space that a sparse image may not need. None of these was kept.
