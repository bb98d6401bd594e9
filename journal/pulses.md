# Pulses, and what else held the leader up

Date: 2027-01-10. Status: in force, with targets missed. This goes on from [small reports](small-reports.md) and [views](views.md).

## The problem

At 229de482, an evacuation among 2,000 light hosts raised a false `hosts_silent`, and `disk show` took seconds. 10,000 hosts never settled. The guess was that one thread could not apply the reports fast enough.

    tidewater-fleet run --light --hosts 2000 --evacuate 300 --data-mib 8 --trials admitted --under /dev/shm

**All runs here are single, and on busy processors.** The agents, three controllers and etcd shared 6 to 16 virtual cores, whose neighbours were busy too. The same work took up to twice as long from one run to the next.
So shares of a profile can be trusted, and times only roughly. Profiles are from `perf record --call-graph dwarf` on the leader.

## Where the time goes

The *limit* of the evacuation is its data over its links, which is 33.6 s. That of the leader at rest is the target of one core, which is 100 µs for each host's second.

| the leader's samples, % | 10,000 at rest, with plain pulses only | 10,000 at rest, afterwards | 2,000 moving, afterwards | 10,000 moving, afterwards |
| --- | --- | --- | --- | --- |
| *cores* | *2.5* | *2.1* | *2.5* | *5.0* |
| applying heartbeats, on one thread | 25 | 32 | 15 | 9 |
| decoding them | 18 | 7 | 5 | under 4 |
| building and encoding orders | 11 | 3 | 14 | 21 |
| planning and stepping | | | 19 | 15 |
| showing the evacuation to the rig | | | 10 | 5 |
| HTTP, sockets, the scheduler and all else | 46 | 58 | 37 | 46 |

| afterwards | 2,000 hosts | 5,000 hosts |
| --- | --- | --- |
| the time; over the limit | 38.5 s; 1.15 | 35.0 s; 1.04 |
| half, 90% and the last of the sources have had their last move admitted, s | 32.6, 34.0, 35.7 | 30.5, 31.9, 32.4 |
| they are empty, s | 35.4, 36.8, 38.6 | 33.5, 34.5, 35.0 |
| `disk show`: the median; the slowest 1%, ms | 18; 568 | 20; 271 |
| of that, etcd's read | 5.2; 319 | 4.1; 94 |
| then confirming that etcd has not gone back | 3.2; 290 | 2.9; 158 |
| how often the leader's catalog was behind | 3 of 1,836 | 1 of 1,701 |

In another run of 2,000, which took 1.06 times the limit, the sources waited for an admission for 0.1% of their time. The last were those with the most data: theirs needed 33.6 s, and the median host's 30.2 s.
**So the evacuation waits only at its start, and `disk show` waits for etcd,** which shared the cores and used one to two of them.

The run with 10,000 hosts was stopped 44 s after the order. In those with 5,000 and 10,000, the rig's own set-up raised one `hosts_silent`, while it wrote about 10,000 disks a second straight to the registry.

## The first cause was a convoy, and not the work

When 1,998 of 2,000 hosts counted as silent, applying reports took only 0.4 cores. Every 0.3 ms its thread handed the state's lock to the readers that waited, and had it back only once the last of them had been scheduled.
On busy cores that took longer than its own turn. Now a reader leaves a request, and the writer serves it and goes on (`controller/live_state.rs`).

## Heartbeats

| option | verdict |
| --- | --- |
| A heartbeat with no figures | Still rejected. An owner's old position would stand beside its standby's fresh mark. |
| Comparing each whole report at the leader | It needs no change of protocol. But decoding and comparing a host's lists are much of the cost. Not built. |
| Shards of the hosts' table | They would lift the limit of one thread, and save no time. A standby's lag and marks also belong to two hosts. Not built. |
| **A pulse: all numbers, and nothing else** | Chosen. The agent compares the rest, so nothing is lost, whatever field is added later. A test feeds two leaders, and compares all their soft state after each of 600 steps. |

A pulse skips the checks against the registry, so it counts only under the generation and the host's entry that the last report was checked against. A review found that a clone's pulse could pass for its original's, so it names its agent by a digest.

## What each change gains

| change | gain |
| --- | --- |
| pulses | At 2,000 hosts the leader rests at 0.72 cores, not 0.90. 10,000 hosts settled for the first time, with mimalloc. The evacuation was no better: 1.18 against 1.09, with a p99 of 4.2 s against 3.7 s. |
| packing their figures and activity | Decoding fell from 18% to 7% of the leader. |
| no convoy, and batches of transactions and receipts | They were timed only together with the changes below. At 2,000 hosts: 1.06 times the limit, no alert, and a p99 of 205 ms. |
| longer polls from 4,000 hosts on | Orders fell from 11% to 3% at rest. |
| not looking a standby's record up for each pulse | That was 8% of the leader at rest, and is gone from the profile. |
| hosts prefer the followers | Not shown. A report costs about a tenth as much in a batch, but every overload sends hosts back to whoever answers first, and the leader still served many. |
| admissions first; no false pause; turns for silent hosts' marks; fewer full reports | Not measured by themselves. |
| many workers' requests in one transaction | With 1,000 hosts, the first 300 were taken and given back in about 6 s, not 27 s. |
| a rollout's pace from its start | The estimate no longer jumped from 48 s to 347 s between two waves. |

## What lost

| attempt | result |
| --- | --- |
| mimalloc, preloaded | It saved 14 to 17% of the leader's time at rest, and 2% while moving, for up to 8% more memory. The agent is the same binary, and is tuned to glibc's heaps. Left out. |
| huge pages for glibc's heaps | 0.77 cores against 0.78. |
| two large transactions in flight, in place of 64 | A large order's moves were all stored after 10 s, not 2 s. |
| four, for all of the reconciler's | While etcd was slow for 30 s, the evacuation lost 32 s, where an earlier run lost 10 s. Now only a round's later parts are held to four. That last change was not measured. |
| sharing transactions from 17 updates on | No gain was seen. It was still in the runs of the tables above. |
| letting a rollout's loops go before its workers | The workers starved instead. 200 hosts stood ready, and two a second were taken. |

## Faults, among 2,000 hosts

| fault | what happened |
| --- | --- |
| The leader is killed. | Another led after 3.4 s, admitted a move after 4.5 s, and had heard all after 6.4 s. Among 10,000, it had heard under half after 30 s. **So the targets do not hold without a warm leader.** None was built. |
| All controllers restart. | All hosts were up after 9.5 s, and planning resumed after 15.9 s. The evacuation took 43.7 s. 233 `disk_waiting` fired beside the `hosts_silent` that explained them. |
| All hosts are silent for 35 s. | It took 73.7 s, with one alert. |
| etcd runs for a fifth of the time, for 30 s. | Planning resumed 19 s afterwards, and the run was stopped 76 s after the order. Another run lost 32 s. Both still held every commit of the reconciler to four at once. |
| A destination rack falls silent. | The trial does not end, and did not at 229de482 either. By reading, a light source never reports that its destination is silent. |

## What stands in the way

The first of these is mended in [slow answers](slow-answers.md), which also has a warm leader.

1. **A slow answer still makes more work.** An agent that gives a request up, or gets another controller's answer first, closes that connection, and a timeout ends its poll too. With 10,000 hosts under TLS on
   [separate machines](where-the-time-goes.md), an evacuation made 1.1 million connections in three minutes and never recovered. An abandoned try must be left to finish, or share one HTTP/2 connection.
2. **A pulse still costs the one thread about 70 µs,** in cache misses, and more while a view is alive, since the host's whole status is then copied. 10,000 hosts leave it little room for a wave of full reports, as after an election.
   Figures, lags and marks would have to lie together for each host, apart from all that rarely changes.
3. **Orders are whole.** One changed record has a host's two dozen built, encoded and sent again.
4. **`disk show` makes two round trips to etcd,** and each queues behind the evacuation's commits.
