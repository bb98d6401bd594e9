# What gave way on the road to 2,000 hosts

Date: 2027-01-04. Status: in force.

**Problem.** Every part had been tested with a few hosts, and the controller with 2,000 scripted
ones. `lab/fleet` (00e53cd) ran real ones. Each figure here is one run on 32 cores, which until
the last section were shared with builds and other tests. `docs/scale.md` has where it ended.

I expected an idle agent's cost to be the trouble. Without standbys it never was: 0.04% of a core
and 2.4 MiB from the first run. All that failed was a queue that got slower as it got longer.

## Reports

At 250 hosts with standbys the leader took 0.22 cores, which would have been 1.75 at 2,000: each
host sent all its copies four times a second.

| | the leader at rest, 2,000 hosts | under an evacuation of 600 |
| --- | --- | --- |
| only changed copies, and half as often while standbys are quiet | 0.75 cores | the lease was lost again and again, and `evacuate` got no answer |
| and reports queue on an async mutex (ad5d377) | 0.66 | the lease held, but reports timed out for a minute, and 25,000 alerts fired |
| and one task hears all that wait, in place (abe8388) | 0.42 | no alert |

Waiting for the cluster's lock blocks a thread, so my guess for the first row is that reports took
every thread, and left none for the lease. With the mutex, a profile showed the time going to
copying the unchanged copies back into each report, one report at a time. A late report is sent to
the next controller too, and one that failed is sent whole, so falling behind multiplied the work.
A batch gets cheaper as it grows. Agents now also wait longer after a failure.

The agents got a lower priority than the controllers and etcd between the first row and the second,
so that step is not the mutex's alone.

Sending agents straight to the leader would save the followers' forwarding, about half a core. It
was not built: an agent that can reach only a follower must keep working.

## Threads

A standby had four lasting threads, and two or more that lingered for 10 s after any work. 5,000 of
them would not fit in Linux's default of 32,768. The thread that syncs now lasts only while there
is something to sync, and helpers go sooner: 11.2 threads for each agent became 8.5. Streams on a
shared runtime would leave one thread an agent, but a stream blocks on its disk by design, so one
slow disk would delay them all.

## Starting together

40,000 claims at once kept etcd at 8 cores, each timing out and being asked again: 878 had landed
when the run was given up, a minute later. Now an agent asks for one claim at a time, a controller
works on 64, and it turns the rest away before the agent would ask a second controller (5cb574a).
Every disk served again after 29 s. Commits never wait for a turn.

An agent still has one request in flight, but it now carries all the claims that are waiting. Every
disk serves again after about 7 s. [rollback](rollback.md) has the runs.

## Placement

Each of 600 placements looked at 2,000 hosts, once to see that the evacuation can be done and once
to queue it. It now stops at 64 hosts that have no fault, from a start that depends on the disk. So
the emptiest of 64 is chosen, not the emptiest of all. `evacuate` took 1.8 s before and 0.98 s
after, though the reports' batches came in the same step.

A disk with a standby sends every write over the link for as long as it waits, so those go first.
At 16 MiB a disk, 6 hosts took 1.40 times the wire limit before, and 30 hosts 1.22 after.

## All at once

With admission off, 36 moves were under way and none slowed its guest. That was too good: the
agent still served them strictly by rank, so they went one at a time. They now share a rank, and
the link (d9f3d44). That is what the flag says, and it is far slower: 16.5 times the wire limit
at 600 moves, against 1.36 for the 36.

## A move that started over

etcd's leader was killed just as a move was admitted. Its destination got no orders until there was
a leading controller again, 10 s later, and the new leader soon gave it up as silent. The planner
now counts silence only from the start of its term. My first fix did that for `--give-up` too,
which a test rightly refused.

## On a quiet machine

**Problem.** Five targets were missed, and the overload hid why. The same code on a machine to itself
(1907252) met those for time, alerts and `evacuate`. Two misses were real: `disk show` had a p99 of
115 ms, and an agent with idle standbys took 0.41% of a core. At rest the machine was about half busy,
and in a profile of the evacuation the streams' threads took 11 cores.

### Idle streams

Each stream committed a point five times a second, written or not, because lag was the age of the
last one.

| option | an idle disk's lag | |
| --- | --- | --- |
| a point a second, and no more | up to 1.5 s | too much to call "a little above zero" |
| no heartbeats: nothing written means no lag | up to 0.5 s | a paused standby would never raise an alert |
| a point a second, and until the next is due the owner checks for itself that nothing was written (kept) | up to 0.5 s | 0.41% of a core became 0.15% |

The lags are by arithmetic, and only the last option was built (`outbound/rest.rs`). The check is made
as the report is, so lag stays an upper bound. A write ends the rest at once. The price is that an
idle disk's paused standby is missed up to 0.8 s later. A stream that guests would wait for never
rests, so a sync standby's loss is noticed as soon as before.

### The leader's lock

I suspected `await_figures` of scanning every standby for each request. It does that only in a
leader's first 5 s, but it did take the write lock each time. With that gone and the streams at
rest, the p99 was 27 ms. That run also had a quieter host, so the gain is not theirs alone. It timed
every hold of the lock that was longer than 2 ms:

| holder | mean; worst, ms | how often |
| --- | --- | --- |
| checking 5,000 standbys for alerts | 20; 40 | twice a second |
| a capped rack's grants, over all standbys | 12; 24 | each round of planning |
| hearing the reports that had piled up behind those | 6 to 8; 33 | |
| the planner's snapshot | 5; 10 | each round |

These scans only read, but the next report waits for them, and every later reader waits for that
report. So the p99 was the longest scan. Alerts are now checked 256 standbys at a hold, and grants
skip owners outside capped racks: 11 ms. A heap of deadlines would avoid the scan altogether, but an
alert depends on two hosts' reports and on the record, and one missed update would silence it. If
every rack is capped, the grants still take their 12 ms.

### All at once, in full

With 2,000 hosts and 16 MiB a disk it took 6.4 times the wire limit, where the model says 6.6, and
the worst handoff took 49 ms. The 16.5 above had 4 MiB a disk, an overloaded machine and an older
data path. Which of them mattered was not separated.

## At 10,000 hosts

**Problem.** The targets were a p99 of 50 ms for `disk show`, and planning within 10 s of the leader's death, with 200,000 disks and 3,000 moves.
Before the first run that was recorded, hosts had been spread over the controllers, followers passed reports on in batches, scans were cut into
slices, and idle hosts of a large fleet reported once a second. The figures behind those steps were not kept. The runs below were on separate
machines with TLS, and each is one run. `docs/scale.md` has where it ended.

| what was seen | the cause | the change |
| --- | --- | --- |
| `evacuate` took 10 to 11 s. | Each of 3,000 moves was a transaction, and about 1,400 were committed in a second. | Independent updates share a transaction (`store/batches.rs`). |
| `disk show` had a p99 of 185 ms, and stalled for up to 0.75 s while `/healthz` did not. etcd's syncs stayed under 32 ms. | Probably its place in the lock's queue, behind writers that each waited for a scan of 25 ms. | Scans and writers wait for each other at a gate, which brief readers do not use (`state_lock.rs`). |
| After the leader's death, the rig saw no new admission for 23 s, although the log showed one after 8 s. | `evacuation show` answered only at an instant when no ended move had figures left to store, and 36 moves ended each second. | It answers with the very figures that it then stores. |
| After the leader's death, 767 standbys raised a lag alert, 180 hosts were taken for down, and 18 moves were sent elsewhere. | Each surviving controller accepted about 15,000 connections in 8 s. The profile's top was P-384, which was only the library's default. | New keys use P-256. |
| After an election, nearly every host went to the leader, which came within 400 of its limit of 20,000 descriptors. | A follower had two batches of 120 reports in flight, which is probably too few once the leader answers slowly. | It may have 32. |

**What failed.** My first cure for the lock had the task that hears reports give way every millisecond, and not every 128 reports. Each time it
gave way to a scan of 10 to 38 ms, so it heard a few dozen reports for each scan. A listing of all standbys was enough to tip it over. Reports
timed out, hosts reconnected, and stale hosts made the scan for high-water marks longer. The fleet did not recover in the five minutes for
which that load lasted. The missing rule was that **reports must get a fixed share of the lock's time, whatever else asks for it.** That task now gives way to brief readers every
millisecond, and to scans only every 40 ms.

**What it gave.** The changes were measured only together. The leader's death now raises no alert and sends no move elsewhere, and `evacuate` takes 5.8 s.
The p99 of `disk show` went only from 185 to 156 ms, so the lock was not the main cause of its stalls, and that target is still missed. Shared transactions
may add to those stalls, because etcd answers no read while it applies one. Smaller groups were not tried.

**A wrong guess.** I first blamed the stalls of `disk show` on planning, for holding one of the runtime's threads. Planning runs on the main thread, which serves no request.

Resuming TLS sessions would make reconnecting cheaper still, but a resumed session shows no certificate, and so would outlive a revocation.

## Large packets

**Problem.** With packets of 60,000 bytes on links of 32 Mbit/s and 20 ms, a stream once heard nothing for 10 s, and two moves were sent elsewhere for no fault.

The cause is TCP, and it shows without Tidewater. Plain connections sent 4 MiB each, again and again for 45 s, through the same links. The table has the
longest silence that a receiver saw, in seconds, on each of two machines.

| connections at once | BBR, 60,000 B | CUBIC, 60,000 B | BBR, 9,000 B | CUBIC, 9,000 B |
| --- | --- | --- | --- | --- |
| 3 | 9.2, 8.8 | 1.0, **15.5** | 6.3, 0.5 | 3.5, 1.9 |
| 6 | **19.6**, **14.8** | 8.5, 5.8 | 8.1, 2.4 | 1.6, 2.3 |

With large packets a sender counted 33 to 189 retransmission timeouts, and with small ones 3 to 44. The whole path holds only a few large packets, so a connection that loses
one seldom has later ones to show the loss. It waits for its timer, which doubles each time that the other connections have filled the queue again.
The link stays full meanwhile, so the silence costs the evacuation nothing.

| option | |
| --- | --- |
| limit BBR's pacing, and the bytes in flight on a slow link | built (d8bfef9e), gained no time, and removed |
| cap TCP's timer | needs Linux 6.15; not tried |
| wait 60 s and not 10, if the destination is up and the source's other moves use over half of its link | kept |

A destination that is down, or that a source with an idle link cannot reach, is still given up after 10 s.

## Proving a recovery on 36 hosts

**Problem.** Torture runs on 36 machines with TLS reported disks that recovered after more than 30 s. A repeat that timed each step showed every disk settled within 7.7 s.
The rig's proof then took 14 to 40 s, although none of its connections failed, because it tried the hosts one after another ([the figures](earlier-scale.md#on-separate-machines)).

| option | |
| --- | --- |
| allow more than 30 s, or stop the clock when the proof begins | no longer checks the promise |
| try only some of the hosts | would miss one host that cannot reach the owner |
| remember which hosts have succeeded | weaker, because they need never all work in the same attempt |
| try all hosts at once, and write to an attached disk once | kept |

We had guessed that the proof lost its time by starting again after a failed connection. In this run it never did. The largest cost was 36 identical `disk attach` commands.
