# Evacuating a failing drive

Date: 2027-01-08. Status: in force.

## The problem

A failing drive is the usual reason to evacuate one host, and the order made its guests' stalls many times longer. The trial is
`lab/defects/drives/evacuating_a_failing_drive_stalls_its_guests.py`: four guests share a drive of 100 requests a second, and flush after every 16 writes.
Before the order their longest stall is 0.1 to 0.3 s.

**The first guess was the copy's reads, and it was mostly wrong.** The larger cause was tracking. An untracked guest has one request on the drive. A tracked one is answered from memory, so it runs
up to 2,048 writes ahead of the image, and 128 of those are given to the drive at once. Every request of every guest then waits behind 1.3 s for each tracked disk.

## The steps

Each row adds to those above it. They are runs of a debug build on an overloaded machine, but the drive's delay outweighs that.

| step | longest stall in each run, s |
| --- | --- |
| 14f354d1; the code before this change | 12.0; 7.4 |
| The image gets only as many writes at once as take 80 ms. Late staged writes admit one new write for every two that land. The copies get one request for every four of the guests'. | 4.5, 4.4 |
| A new log has its full size, and moves are started as if the link carried 256 KiB/s. | 2.2, 2.3 |
| The guests' latency says that the drive is slow, before a copy has tried it. | 2.3, 1.7 |
| A move whose stream takes over 2 s to open keeps its turn, so that only one disk is tracked. | 1.3, 1.5 |
| A flush that must sync the image does not apply later batches first. Writes are late after 250 ms, and not 400. | 1.7, 1.6, 1.2 |
| **The log has the data of a new tracker's first writes.** | 1.1, 1.1, 1.0 |

The evacuation took 46 to 54 s in every run, since the drive is always busy. The three parts of the second row were not timed apart.

- A log began at 128 KiB, which is eight records. It filled before it had grown, and starting it over takes about twenty requests in series, twice.
- The sixth row gained nothing alone, because the first flush still needed its own writes in the image. The last row removes that need.

## What counts as slow

A sound drive on an overloaded host must not be treated as failing for long, since that would take most of its throughput.

| signal | verdict |
| --- | --- |
| A high average latency | One stall of a second raises it for many requests. |
| A high latency, for the depth of staged writes | A distant drive answers 128 requests as soon as one. The depth therefore follows the measured throughput, and such a drive gets all 128. |
| **Four requests of the copies in a row that each took 8 ms** | Chosen for the copies. One quick request ends it, and so do 5 s in which none has ended, so that a hung read cannot stop other copies. |

The copies wait for room when they plan a batch, and not when they read it. A wait in the reader would keep a stream silent, and its peer gives up after a minute. For the same reason a batch has only four runs there.

## What is left

A stall of about a second remains, which is several times the stall before the order. A flush of a tracked disk waits for two records of the log, each of which is a write and a flush in a queue of about eight requests.
A handoff paused for up to 1.1 s, and one handoff in four needed a second attempt. A guest that never flushes can still fill its write buffer before the first write has shown that the drive is slow.

## Two later steps

With [one flush for a commit](one-flush.md), the stall was 1.6 and 2.2 s, and the trial allows 1.2 to 1.4 s. The longest was a handoff. Its final throttle ends at a lag of 64 KiB, which is sixteen writes that each wait 0.1 s there.
The throttle now goes on until at most two staged writes are left, and the image gets as many writes at once as take 40 ms, in place of 80. Together they gave 1.1, 1.2 and 1.3 s, and they were not timed apart.

Those three runs passed, but too narrowly to call the defect fixed. The first disk's handoff still competes with the next move, whose tracker takes 2.5 s of syncs to open. Making that move wait is the next step, and needs a bound for when no controller answers.

## The last two steps

The story often passed by then, but only by chance. A timeline of its stalls showed the next move starting just as the first caught up, so the handoff shared the drive with a new tracker's syncs. The guest of a tracked disk also stalled for over a second in the middle of its pass.
Each figure is one run's longest stall, on an overloaded machine. The story allows 1.3 to 1.5 s.

| step | longest stall, s | failed |
| --- | --- | --- |
| b108e9c6 | 0.82, 0.92, 1.22, 1.31, 1.39, 1.76, 1.80 | 3 of 7 |
| A move keeps its turn until it has handed over, for at most 10 s after it has caught up, and unless it is held. | 0.99, 1.10, 1.11, 1.12, 1.18, 1.35, 1.39, 1.60 | 3 of 8 |
| **A slow drive also gets only as many writes at once as take 20 ms.** | 0.83 to 1.26 | 0 of 16 |
| The same with 10 ms | 0.82, 0.86, 0.99, 1.08 | 0 of 4 |

So the first step alone gained little, and the second was not tried alone. The evacuation takes 52 to 65 s, where it took 50 to 53.
Only a drive that counts as slow gets the shorter queue, because one that answers any number of writes in 30 ms would be left with a depth of two.

The margin is small, and the stall is still five times that before the order. The three guests whose disks are not tracked stall together for up to 0.9 s, probably while the tracked one's log is settled.
