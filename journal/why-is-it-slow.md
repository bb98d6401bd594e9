# Why is it slow?

Date: 2027-01-08.

## The problem

A guest whose disk was on another host saw 127 ms, while `disk stats` said 0.41 ms, because only the owner measured. A request that hung was not counted at all. The buckets were a factor of ten apart.
A rack's cap that slowed a move or a sync standby was never named.

## A guest's latency

| option | verdict |
| --- | --- |
| Each request carries a record of its waits, and the owner returns that in its reply | Exact for requests that end, and blind to those that hang, which matter most. It also changes the protocol and every signature on the hot path. |
| Sample the requests that are in flight | It needs a timer for each busy disk, and misses short waits. |
| Work the path out from TCP's round trip | It misses queues in the sockets, retransmissions and reconnections. |
| **Integrate how many requests wait for each cause** | Chosen. Each event adds the count times the time since the last event. A request that hangs is counted as it waits, and nothing runs while nothing happens. |

A step is timed only if its future has to wait. Whatever the owner does not explain is its drive, and whatever the guest's host has seen beyond the owner's time is the path.

That subtraction is true only if both hosts count the same time. With each host's own window, a drive that had just begun to stall would show as the path for up to a second. Windows on the time of day would rest on NTP.
So periods of 2 s are cut on the leader's monotonic clock, which agents already get with each receipt. The books close a period at its exact end, whenever the next event or look comes.

An idle host sends nothing. The leader tells "idle" from "not heard" by the times of the reports, and the rest is `unknown` if the owner's figures are missing. A busy host sends each period once.
The leader only stores it, so all joining and ranking is paid for by whoever asks. Fetching the figures on demand would have made `top` a task for each of 2,000 hosts.

A guest that waits for its sync standby may really wait for a rack's cap. While that stream sleeps for tokens, the books give the standby's time to that link.

Prometheus keeps each disk's six buckets. The 43 fine ones would have added 111 series for each disk, or 4.4 million at 40,000 disks. They are in `disk stats`, and half of them in one histogram for each host.

## What limits a move

Timing the states of the sender's control loop was rejected, because that loop runs just after an event, when the stream is never doing what it mostly does. A sixth loop on the stream's own thread looks ten times a second
at where the frames are stuck, and the commonest of twenty looks counts. It sleeps while a standby is caught up.

A full window looks the same to the planner whether the path or the far drive is slow. The socket tells them apart: unsent bytes with room in the peer's window mean the path. Unacknowledged bytes alone do not,
because Linux delays its acknowledgements while a receiver's window shrinks.

A wrong guess: a destination that was starved of processors was blamed on its drive for the first 4 s, until its agent had two readings of its threads' time in the run queue. A drive is now named only once its host has
ruled the processors out, and until then the answer is "not known".

## Each cause, injected alone

`lab/defects/reports/slowness_has_no_cause.py` runs real processes. These runs were on a machine with a load of about 150 on 32 cores. Each cause had over 70% of the time in five looks in a row.

| fault | named | shown | the guest's own clock |
| --- | --- | --- | --- |
| the owner's drive takes 5 ms a write | `drive` | 3.4 ms | 3.5 ms |
| a round trip of 127 ms to the owner | `path` | 130.3 ms | 131.1 ms |
| that path drops everything | `path` | the age of the request | |
| the owner is frozen | `owner` | the age of the request | |
| the sync standby's drive takes 5 ms a write | `standby` | 6.9 ms | 7.2 ms |
| `disk limit --iops 50` | `limit` | 19.6 ms | 20.0 ms |
| a move at 4 MB/s | `move` | 83.3 ms | 83.9 ms |
| forwarding under `--uplink 4MB` | `uplink` | 65.9 ms | 66.8 ms |
| a sync standby behind a cap of 4 MB/s | `rack_cap` | 63.9 ms | 67.4 ms |

Its twelve faults for moves are a limit, an uplink, a cap, each drive, a narrow path, a lossy one, a long one, each host's processors, a busy guest, and a move that goes first.

## What it costs

The machine was too crowded to time two builds against each other, so these are processor times.

| `crates/waits/benches/cost.rs`, the best of 30 runs | ns |
| --- | --- |
| two readings of the clock, which is the least that a latency can cost | 50 |
| a request, in one set of books | 101 |
| a step that does not wait | 0 |
| a step that waits, as for a sync standby | 83 |

A request is in two sets of books. The owner's old counters read the clock twice too, so about 150 ns are new. Under fio on NBD, with 32 requests of 4 KiB in flight on a drive in memory, perf found 1.1 to 1.4% of the agent's
samples in the books in four runs, and 1.6 to 2.7% in all readings of the clock, of which at most half are new. Counting a local request only once would save 100 ns. It was not built, because it would miss the waits
before the owner's copy, and a guest's counters would not outlast a move.

With 200 scripted hosts that reported 200 busy disks each, the leader took 0.12 to 0.13 of a core, against 0.08 to 0.09 with those disks idle. One `top` of these 40,000 disks first took 19 ms, with a hash map and two walks
of the fleet. One walk and a sort take 8 ms. The disks had no records, so that leaves out the join for the 20 that are shown.

## What it does not tell

- A guest that a move slows by sharing its drive waits for `drive`.
- `standby` does not say whether that host's drive or the path to it is slow.
- Time before the agent has read a request, as while the agent is frozen, is not seen. The host's figures are then missing, and are shown as missing.
- A TCP proxy acknowledges for the destination, so a slow path behind one looks like the destination's drive.
