# Machines that limp

## The problem

Every fault that Tidewater handled was a silence or an error. A drive that did 100 writes a second was neither, so a move of 32 MiB to it had not ended after 901 s. A sync standby on a drive of 6 writes a second
took its guest from 320 requests a second to 3.5, and one that lost 5% of its packets to a fifth. A guest whose host could not reach its disk's new owner hung, and `evacuate` exited 0. None raised an alert.

The hard part is not to notice slowness. It is to leave alone what is only busy or only different, because acting on overload adds to it.

## What to measure of a drive

| option | why not, or why |
| --- | --- |
| latency of requests | It rises with the queue. A sound drive with 1,000 requests queued and a limping one with one both answer in 10 ms. |
| a probe now and then | It is a latency too, wakes idle drives, and needs a thread. |
| busy time over work, counted in the agent | It costs every request two shared counters, and a drive that another process keeps busy looks slow. |
| **busy time over work, from the kernel's counters** | Chosen. It is one `pread` a second, includes everyone's work, and does not rise with the queue: the two drives above give 0.01 and 10 ms. |

Only the chosen one was built. Work is the requests plus one unit for each 256 KiB, because flash needs about as long for either. Five details matter:

- Kernels before 6.10 charge a whole tick for each isolated request, so 200 rare requests can look like 800 ms. Busy time is therefore capped by the sum of the requests' durations.
- A cgroup's limit acts above those counters. So the time in which the agent has any sync under way counts as busy too. That costs two reads of the clock for each run of syncs.
- A stall of 20 s is one sample, and a verdict needs five of six. Hung drives have an alert of their own.
- The floor was 2 ms at first. A sound FUSE drive on a starved machine, beside peers in memory, was then judged at 2.4 ms. It is now 4 ms, and 100 writes a second measure 8 to 12.
- Virtual drives claim to rotate. Only those on SATA or SAS are believed, or a VM's drive at 100 requests a second would pass for a hard disk.

## What to measure of a path

Probing all pairs costs the square of the fleet. TCP already counts what is needed on the connections that exist: repeats less those that proved needless, and the time in which data waited although the peer had room.
Round trips are not used, because delayed acknowledgements make a starved process look like a long path, and because a standby in another site is different and not slow.

A full link also loses packets and keeps data waiting. So the troubled paths that share a sender or a rack are added up, and if together they carry a quarter of the link, it is busy.

One slow path does not say which end is at fault. It is therefore only a cost in placement, and the copy's next destination is the experiment: if that is slow too, the shared end is blamed, and nothing more moves.
A hard refusal would have blocked the evacuation of the very host whose card is bad.

## Wrong guesses

`overload_raises_an_alert_of_slowness.py` runs six hosts with twelve guests at full speed and two evacuations, and then slows every drive or every link. Drives raised no false alert from the first try. Paths took six:

| the peers of a path were | all links at a tenth | all links lose 3% | cause |
| --- | --- | --- | --- |
| all other paths in use; common if half ail | false in 1 of 1 | false in 1 of 1 | Paths that a full link excused counted as sound. |
| one census for losses and one for rates; common at a third | 2 of 2 | 1 of 2 | A lossy path carries few packets, and kept its old clean samples for long. |
| the same, with the latest losses counted at once | 2 of 2 | 1 of 2 | 15 paths that carried little outvoted 6 that lost packets. And losses made one path narrow. |
| ailing paths against sound *hosts*; common losses excuse low rates | 1 of 1 | 0 of 1 | The one host that got the most traffic lost packets, while the others only had backlogs. |
| the same, and a backlog on a host that sends little counts among the losses | 1 of 4 | 0 of 2 | It was not traced. Congestion probably rested on one host for a while. |
| the same, and common losses are remembered for a minute | 0 of 5 | 0 of 1 | |

The lesson is that a peer is evidence only if it has been pushed as hard. With nothing slowed but every link full, no run of three raised an alert, and neither did two with all processes on two cores.

## What no counter shows

A destination may be short of processors, or sit behind something that reads slowly. TCP then only says that the peer has no room, as it does for a sound host that is busy with its guests. An alert would often be false.
So such a move is treated as a batch system treats a straggler: if beginning again would halve its time, it does so, once, with no alert. A sync standby that its owner has stopped waiting for does count as a slow
path, unless a link is full or the owner lacks processors. When every drive was slowed, that blamed a host's network in one run. Now a slow drive explains lateness even if it has no verdict, and three runs raised nothing.

`evacuation_waits_for_a_slow_destination.py` empties three hosts onto four in a minute, and slows one of those after 10 s. These are its times over what the links need. Without a fault that is 1.06.

| the destination | nothing avoided | verdicts, and a second chance | and suspects are a worse choice for everyone |
| --- | --- | --- | --- |
| has a tenth of its link | over 4.97 | 1.14, 1.32 | 1.17, 1.32, 1.32 |
| does 10 writes a second | 1.32 | 1.14 | |
| is behind a proxy that passes a tenth | not measured | 1.20, 1.54 | 1.12, 1.12, 1.16 |
| runs for 2 ms in each 500 | not measured | 1.61, 1.05 | |

At first each source had to find the same bad host for itself, which the last column mends for the proxy. For the narrow link it gained nothing that these runs show. The paused agent is not caught at all. In the run that was traced, it took data at nearly the full rate,
and only each handoff took some 10 s. The slower run was not traced.

## Verdicts are not stored

A verdict in the registry would need a version, and a write whenever a drive flaps. Instead each receipt tells a host its verdicts, and its reports repeat them. A new leader has them after one round, and an
agent knows which drive to keep probing, without which an avoided drive could never come back. Peers are a histogram and a few sums that each report corrects, so no step looks at the fleet.

## Reaching the destination

A check by the controller would have to hold every move until a guest's host had answered through orders and reports, and a small move ends sooner than that. So the source asks, as the first step of each
handoff, and only hosts that forward to it. The usual guest is on the source or on the destination, and costs nothing. The probe carries 32 KiB each way, since the first finding was a wrong MTU.
Only a clear "no" stops a handoff. Otherwise a dead guest's host would pin its disks.

With a wrong MTU every dial succeeds and the write still hangs. So an outage ends when the waiting requests end or a ping behind them is answered, and not when a route is made.

## Figures

These are from `slow_machine_is_avoided.py`, with a debug build on 32 cores at a load of about 150. Times are from the start of the fault, except the last column.

| fault | copy | alert, s | sent elsewhere, s | alert ends after the repair, s |
| --- | --- | --- | --- | --- |
| 100 writes a second | a move | 8 | 8 | 19 |
| | a rollout's move | 7 | 16 | 20 |
| | a sync standby, with a change of leader | 7 | 39 | 20 |
| a tenth of the link | an evacuation's move, and a VM's | 8 | 8 | 5 to 11 |
| 5% of packets lost | a sync standby | 16, 26 | 47, 56 | 32 |

Losses take longest, because the guest is slowed so much that its packets are few. With samples that end at five losses and not at eight, one run took 13 s.

## In the tests

A loop-mounted drive whose file is on a stalling drive really limps, and a shaped link is really narrow. So the rig turns the judging off for clusters with simulated drives or network namespaces, unless a test
sets `TIDEWATER_AVOID_SLOW_AFTER`. All other tests and all stories run with the default.
