# Which moves copy, and in what order

Date: 2027-01-04. Status: in force.

**Problem.** A guest dirties what has been copied of its disk, so each move under way adds to the
bytes that must cross. The planner has to keep every link full with as few moves as will do.

All figures are from a fluid model that drives the real planner in 1,500 steps or so: 25 Gb/s links, 20
disks a host of 200 GB to 2 TB, uniform writes, and no limit from the disks themselves.

    cargo test -p tidewater-planner --test planner -- --nocapture

## How many

An agent gives its link to its moves strictly by rank. A second move therefore gets nothing while
the first fills the link, has nothing copied that could be dirtied, and takes over without a round
trip to the controller. So the planner admits two for each source, and more only on evidence: up to
4 if the link is measured to be under 80% full, and up to 16 if what is admitted would be gone in
half a second. Moves that are ready, limited or silent don't count. Those thresholds are guesses
that the model can't test, as it has no disks and no latency.

Destinations are chosen again at admission, when it is known which links are free. Nobody says what
a host can take in, so a destination refuses new sources once two of its senders are measured to be
starved. Under a rack's cap, the source with the most left goes next, so that the last ones can
still fill the uplink together.

| guests write 300 MB/s each | time over the wire limit |
| --- | --- |
| 1 source | 1.051 |
| 8 sources, 16 destinations | 1.051 |
| 8 sources, 8 destinations | 1.051 |
| 8 sources, 2 destinations | 1.051 |
| 10 sources behind an uplink of 4 links | 1.077 |

One disk at a time gives `-ln(1 - w/b) / (w/b)`, which is 1.051 here. The same formula is behind
the time that a dry run expects. The model lets the first sender fill a shared destination, where
TCP would split it, so the row with 2 destinations is too kind.

## A move that waits costs nothing

A queued move never cost anything, because its source does not act on it. But the second admitted move opened its stream at once. Its guest's
writes then went through the staging and intent logs, and it held three threads and a connection, for as long as the first move took. That is
12 minutes behind a disk of 2 TiB, so every guest but the first paid for tracking twice as long as its move needed. Moves that operators
start are all admitted, so the twentieth paid twenty times as long.

| option | what it costs |
| --- | --- |
| admit one move for each source | The link is idle for a handoff, a report, a round of planning and a stream's start after every disk. `life-host` copies a disk in 0.7 s. |
| connect at once, and start tracking with the first batch | The thread and the connection stay, and the syncs that start tracking fall into the gap between two disks. |
| start when the token bucket first has room | Any stall of 4 ms in the first move starts the second, and a long move has many. |
| **start shortly before the moves ahead run out, or when they keep leaving room** (kept) | One timer of 10 ms on a host where a move waits. |

The rule is `mirror/pacing/turns.rs`. A move starts 150 ms before those ahead of it would run out at
the link's rate. It also looks every 10 ms whether the token buckets and the drives would have let it copy. It starts once that unused room adds
up to a fiftieth of the wait that is left, which is at least 30 ms and at most 2 s. So the link loses at most about 2% of the time for which a guest is spared,
or up to a seventeenth if the first move leaves room in short gaps all the time. Nobody waits for a move with a low `--limit` or a silent destination.

`life-host` at a tenth of its sizes and rates took 1.033 times the wire limit with this rule and 1.052 without it, so no gap opens between disks.
Syncs for each guest write fell from 0.20 to 0.15. That is one run of each, on a busy machine. Its disks last only 0.7 s, so they show little of the gain.

The first version started the second move after every restart of the agent, because its copy opened sooner and found nobody ahead of it. The
queue now learns the ranks from the orders, and waits up to 2 s for a move that has yet to join.

That test failed once more, on a machine whose disk was very busy. The run was about 3 s longer after the restart than others. The likely cause is that the resumed
stream was slow to open, since its destination syncs first. The link then stood idle, so the next move started, and with twenty moves each would have followed in turn.
Pausing the destination for 3 s has the same effect. A move that resumes now keeps its turn until its stream has opened, for up to 10 s.

That was a guess, and the new test for it failed too. A trace of the queue showed that the first move did not resume at all. It compared its whole disk by hash
for 3 s, which left the link idle, so the second move rightly started. Recovery discards every checkpoint unless the image has been synced since tracking began,
and the first sync used to wait for the usual interval of 2.2 s. The test kills the owner after about 1.3 s. The first sync now starts with the tracking.
The order in which copies open played no part. Waiting in the test for the first checkpoint did not help either: 24 of 24 runs still failed.
A move that is interrupted before both that sync and its first checkpoint have ended still compares its disk by hash.

A move that has tracking already, because it has sent something, never waits. It resumes from its checkpoint as before. Moves of one rank, which is
what `--all-at-once` gives, share the link and so start together. A new standby still opens its stream at once, because its owner cannot know
without asking whether the standby has a point that is getting old.

## In what order

For full disks the order changes nothing: a queued disk costs no bytes, and each takes the same
time whenever it starts. But a thin disk grows while it waits, by all that its guest writes into
holes. That is a cost for each second of waiting, so the best order is by write rate over size.
A standby takes as much again, so a disk with one counts twice.

| one guest in four writes 300 MB/s, the others 3 | busiest first | no order | busiest last |
| --- | --- | --- | --- |
| disks full | 1.014 | | 1.014 |
| disks a quarter full | 1.064 | 1.199 | 1.306 |

The other orders were had by showing the planner false rates, so there is no code to remove.

## When the device is the limit

The model has no disks, and `crowded` on a slow one showed what it had missed: 1.56 times the wire limit once, and twice unfinished. We suspected
the page cache, and the rule that takes room on the link for a reason to admit more. Four things were changed:

- **Order.** A guest's load counts its requests too: 16 kB for a write and 1 MB for a flush, which are guesses. Guests that flush are the ones that
  feel a busy device, and they now leave before the kernel's write-back of the others begins. The worst guest's worst 2 s went from between 0.44
  and 0.84 to 0.96 or so, and CPU from between 8.4 and 10.7 s/GiB to 7.5, with the changes in [data-path.md](data-path.md).
- **Room on the link** admits more only while the admitted guests' load is under half of what is being copied.
- **Lingering moves.** One that was stuck in its handoff had nothing left to copy, which the planner took for a small disk, and admitted up to 16.
  One whose syncs took over a second counted as silent, and made room for another, without bound. Now three that linger stop admission.
- **The move that waits its turn** no longer syncs its source until it has sent something, or for 10 s.

With the first three, the slow machine finished four runs of five in 1.06 to 1.09, and left one unfinished. We did not catch that one's cause.
The fourth was tried there beside a process that wrote 8,000 random blocks a second, in alternation:

| | time / wire limit | worst guest's worst 2 s |
| --- | --- | --- |
| 5cbb8aa | 1.087, 1.089, 1.079 | 0.07, 0.16, 0.09 |
| 56dabc3 (kept) | 1.120, 1.062, 1.064 | 0.53, 0.62, 0.43 |

Skipping the sync altogether for disks under 1 GiB would be within the bounds on recovery, and would help `crowded` more. No real disk is that
small, so it was not done.

**Left as it is.** Ranks are fixed when the queue is made. A move that is sent elsewhere keeps its
rank, and so interrupts the one that had taken its place.
