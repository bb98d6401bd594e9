# A slow answer makes no more work

Date: 2027-01-10. Status: in force. This goes on from [pulses](pulses.md).

## The question for separate machines

Do the latencies and the election hold at 10,000 hosts with TLS, real round trips and cores for the leader alone? One machine cannot say, since there 10,000 agents, three controllers and etcd take each other's cores.
It needs three machines for the controllers, three small ones for etcd, two for the light agents, and a small one that gives the order and times the requests.

    tidewater-fleet light --controller A,B,C --authority CA --listen OWN_IP --first FIRST --hosts 2500 --data-mib 8    # twice on each
    tidewater-fleet among-light --controller A,B,C --store etcd://D,E,F --tls DIR --hosts 10000 --data-mib 8 --evacuate 0    # makes the disks
    tidewater-fleet among-light ... --earlier-runs 1    # and 2, 3 and so on, each for 300 other hosts

**The answer is that the evacuation holds, and that the latencies and the election do not.** Each controller had eight virtual cores. Each member of etcd had three or four, and synced to its drive. The round trip was 1 to 3 ms.
**Every figure is a single run, and other tenants took up to 58% of a machine.** Each build ran on other machines, and had no link-time optimization. So the gain of one change is only a hint. Faults were signals, sent about 13 s after the order.

## Why it collapsed

[The last run](where-the-time-goes.md#10000-hosts) made 1.1 million connections. Reading the code gave these loops, in each of which slowness made work.

| a slow answer made | now |
| --- | --- |
| An agent asked the next controller after 1 s, closed the loser's connection, and ended its poll too. | The controller sends *signs of life* on the request's own connection, and the agent waits. |
| With no leader, a follower turned a report away after 0.7 s, and its host tried the others. | It holds the report for 5 s. A claim likewise waits for its permit. |
| A follower whose registry was slow gave its leader up, and with that every forwarded request. | It keeps a leader that answers. |
| etcd's client sent a transaction to the next member every 0.3 s. | It waits while the member still answers earlier requests, and 2 s for a large transaction. A swap's four reads are one. No test covers this rule by itself. |
| The planner sent moves away from hosts that only its own backlog made silent. | It then only admits moves. |

All but the fourth act only above 500 hosts. A small fleet's second tries cost nothing, and get round a partition sooner. **So no real agent has met signs of life or a warm start,** although light ones use the same client.

HTTP/2 for agents was the other way to keep connections. It was not built, since a cancelled try would still have been sent again, and a shared connection is slow to notice a partition.

## What each build gained, among 10,000 hosts

| the build adds | moves stored, s | over the limit | `disk show`: median; p99, ms | once the leader is killed: the next admits; has heard all, s |
| --- | --- | --- | --- | --- |
| nothing, as in the last run | 33 | collapsed | | |
| the first four rows above, and one runtime for all that hosts cause | 8.1 | 1.18 | 45; 496 | 7.6; never, in ten minutes |
| two lanes, views that keep no thread, rounds cut off after 1 s, and the warm start | 4.1 | 1.10 | 31; 480 | 4.8; 42 |
| turns of 12 ms for a writer, not 1 ms; a lower priority for orders; the fifth row | 3.0 | 1.07 | 17; 1,035 | 3.8; 23 |
| less copying for a first report, and turns of 4 ms for readers in a backlog | 4.5 | | | 4.2; 31 |
| ba122fa9, which judges a backlog by its time | 3.5 | 1.06 | 23; 194 | 5.4; 20 |

An evacuation now opens about 7,000 connections. Most are probably for a handoff's swap, while its host's other two are in use.

**Wrong guesses.** One runtime for hosts seemed enough. But its four threads waited for views, so handshakes timed out, and the new leader had accepted 368,000 connections ten minutes later. The fifth row of builds showed no gain.
Nor did touching the controllers' memory beforehand, which the last runs did because first touches are slow in these machines.

## The warm start

| option | verdict |
| --- | --- |
| Followers keep each host's last report, and send it on for a pulse. | Not built. It saves a round trip, but applying is the cost, and each follower would decode every pulse for ever. |
| Every follower applies every report. | Not built. It triples the dearest work. |
| **Followers gather and apply reports only while there is no leader.** | Chosen. It costs nothing at rest, and needs no change of agents. |

Such a report has no date, so it is no evidence of the present. A second reader found no way to a wrong answer, by reading alone.
Among 2,000 hosts the next leader began with 1,995 reports, admitted a move 3.5 s after the kill, and had heard all after 4.9 s. On one machine, the cold start had needed 4.5 s and 6.4 s.
Among 10,000 it began with only 975 to 2,888, since a first report takes 0.3 to 0.5 ms to apply and the lease leaves about 2 s. A leader that falls silent is noticed 2 s later than one that is killed, so its successor is hardly warm.

## Faults, at ba122fa9

These followed one another in one cluster of 10,000, apart from the last. Later orders have more moves, and were slower to be accepted: 0.7, 0.6, 0.8, 1.6, 1.9 and 2.0 s. Why was not traced.

| fault | time; limit, s | what happened |
| --- | --- | --- |
| none | 35.5; 33.6 | No alert fired. The leader used 3.9 cores and 3.4 GiB. |
| A rack of 40 is silent for 30 s. | 35.7; 34.6 | One alert named it. Five moves were redirected, all from that rack. The rig called those breaches, since it is not told of outside faults. |
| etcd runs for a fifth of 30 s. | 42.4; 35.7 | No alert fired, not even one that names the cause. |
| The leader is killed. | 76.6; 36.8 | The next raised no alert. The old one had raised a false `hosts_silent` just before. |
| All hosts are silent for 35 s. | 118; 38.1 | One alert fired. This misses its target by 40 s. |
| All controllers restart. | | [All three aborted.](bugs/clients-took-every-descriptor.md) |
| The same, with that fix | 90.6; 33.6 | Loading the registry beside the hosts' handshakes took 21 s, and hearing all 25 s more. One `hosts_silent` and 974 `disk_waiting` fired. |

With 5,000 hosts on other machines, one build earlier, a killed leader cost 25 s, a restart 27 s and the slow etcd 24 s. Each order raised one `hosts_silent` at most, and the next leader had heard all after 17 s.
Light agents have no guests, so no stall of one was measured.

## A rollout of 1,999 hosts, with 300 out

    tidewater-fleet among-light ... --hosts 2000 --patch 1999

With the fix of the descriptors, 1,973 hosts were done after 360 s, and no alert had fired. A time limit ended the run just before its end, **so its longest standstill was not measured.**
The estimate was 265 s at 43 s, which is at least 16% short. It was missing in one of 17 looks, and was 206 s at 298 s, which is probably over twice too long.

An earlier run, at ba122fa9, **halted** after 1,200 hosts. 274 hosts were late together, and one of them had just been patched, and so counted as failed. Its agents had four cores in all, and those of the later run 16.
That is the likely cause, but their load was not measured. The same small machines ran the evacuations of 2,000 hosts, whose second order raised two `hosts_silent` and one `standby_lag` before its leader was killed.

## The targets that stay missed

| target | by how much | why |
| --- | --- | --- |
| 1 core and 2 GiB at rest | 1.7 and 2.7 | One thread spends half a core on pulses, and HTTP and decoding take 0.7. glibc's `malloc` has 12% of the samples. |
| accepted in 0.5 s | 0.55 to 1.0 s for a first order among 10,000 | It plans the whole order over all hosts first, to refuse one that cannot end. A round of that size takes 0.4 s. |
| `disk show` in 25 ms | a p99 of 146 to 1,035 ms, and a median of 17 to 45 | It waits for no planning. It makes two round trips to etcd, behind the order's commits. That share was [traced earlier](pulses.md), and not again. |
| no false alert | one `hosts_silent` in about half of the orders, and one or two as 10,000 hosts join and get their disks | The leader then runs 1 to 3 s behind with its reports. |
| all heard in 5 s, and the cost of outages | 20 s; see the faults | See below. |

**The limit is still the one thread that applies heartbeats.** A pulse costs it 50 µs at rest. While planning keeps a view alive, each pulse copies its host's status and marks, and costs 120 to 200 µs. So 10,000 hosts fill it during any large order.
After an election, batches took 0.7 to 2 ms for each heartbeat, and the thread computed for under half of that time. What it waited for was not found.
The remedy is the one that [pulses](pulses.md#what-stands-in-the-way) names: each host's figures, lags and marks must lie together, apart from the views.

If the leader of a small fleet falls silent and refuses no connection, a sound standby can raise `standby_lag` for under a second after the election. An agent waits 2.5 s for that controller, although the others have answered.

## One cause, one alert

63 dead hosts had raised 63 `host_down`, because a group outside one rack needed 64. Five now suffice, wherever they are. Such a group also stands in for its hosts' blocked disks.
A new leader raises no `disk_waiting` while first reports pour in. That was not enough among 10,000 hosts, where the roll calls of 200,000 disks outlast the gathering.
