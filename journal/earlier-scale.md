# The runs at scale of earlier versions

Date: 2027-01-08. Status: a record. [docs/scale.md](../docs/scale.md) has only the latest figures, and [scale](scale.md) has the changes that these runs led to.

Every figure is from one run unless more are given. The sections after the second were written on 2027-01-04 and 2027-01-05, and speak of the code of those days.

## 2,000 agents no longer fit on one machine

These are runs of `tidewater-fleet` on one idle machine of 32 cores, alternating, three of each.

| 1,000 hosts, 1,500 moves | 7da652d4 | 14f354d1 |
| --- | --- | --- |
| time over the wire limit | 1.04, 1.04, 1.12 | 1.04, 1.04, 1.05 |
| `evacuate` accepted, s | 1.5, 1.6, 1.5 | 1.6, 1.8, 1.8 |
| `disk show`, p99, ms | 19, 19, 25 | 37, 26, 33 |
| the worst handoff, ms | 213, 424, 208 | 230, 208, 383 |
| threads on the machine | 11,100 | 16,000 |

With 2,000 hosts, 14f354d1 did not finish any of four runs, with 600 moves or with 3,000. Between the two commits an idle agent went from 2 threads to about 7, and from 10 to 15 with standbys,
so 30,000 to 32,000 of the machine's 32,768 are taken before the trial begins. That is the likely cause. 7da652d4 did not finish 3,000 moves either: it took 47 and 15 s to accept the order and
ran out of time, and failed once. That may have been the rig's load, and was not traced.

## Accepting a large order, at 77d8728d

    tidewater-fleet light --controller IP:PORT --hosts 2000

On an idle machine of 32 cores, an `evacuate` of 300 of these hosts, with 20 disks each, was answered in **1.24 and 1.41 s**. The target is 1 s. The other hosts were empty, the controller had four threads and no TLS, and etcd was one member in memory.

## 2,000 hosts, with TLS

    scripts/fleet-agents start        # on each machine that runs agents
    tidewater-fleet outside --controller IP:PORT,... --tls DIR --whole-fleet --sources HOST,...

Eight machines ran 250 real agents each, three ran a controller, and one ran the guests. Those had eight cores. Three machines of four
cores ran etcd, on their own disks. Every connection used mutual TLS, including those of guests and of etcd. The disks and the guests are as
described under [On one machine](#on-one-machine-without-tls).

- These were virtual machines whose traffic went through tunnels, with a round trip of 2 ms or more. Speeds vary between runs, and between machines by up to a factor of two.
- The agents' data was in tmpfs, and their links were their own `--uplink` of 40 Mbit/s.
- Throughout each trial the rig checks the lag that `disk show` gives. It reads from the standby the newest write that is older than that lag.

| 30 hosts, 600 moves | target | admitted | in a rolling restart | all at once |
| --- | --- | --- | --- | --- |
| time; wire limit, s | | 65.5; 67.1 | 67.4; 67.1 | 175; 67.1 |
| over the wire limit | 1.15, when admitted | 0.98 | 1.00 | 2.6 |
| the moves' bytes over their data | | 0.93 | 0.94 | 2.2 |
| standbys with a lag alert | 0 | 0 | 0 | 0 |
| lags checked; under-reported | none under-reported | 1,125; 0 | 1,034; 0 | 2,717; 0 |
| moves sent elsewhere | 0 | 0 | 0 | 0 |
| `evacuate` accepted, s | 1 | **1.9** | 0.94 | **1.4** |
| `disk show`: median; p99, ms | p99 50, without faults | 16; 33 | 19; 55 | 14; 26 |
| handoff: median; worst, ms | | 35; 146 | 43; 212 | 31; 288 |

The time can be below the wire limit because one disk in eight is handed to its standby, and so does not cross its host's link.
The rolling restart took the three controllers in turn, and then a rack of agents each second. It reached 45 of the 50 racks before the evacuation ended.
After each trial every disk that had a guest read back right, with its standby.

These three runs were made before the changes for 10,000 hosts, and before backups, limits and virtual machines were added.

## 10,000 hosts, with TLS

    tidewater-fleet light --controller IP:PORT,... --authority CA_DIR --first N --hosts 4000

Two more machines ran 4,000 *light agents* each. A light agent has its own certificate and connections and speaks the real protocol, but stores nothing and
cannot take a move. With the 2,000 real agents that made 200,000 disks and 25,000 standbys. 150 real hosts were evacuated, with 4 MiB on each disk and links of
8 Mbit/s. "Before" and "after" refer to the changes in [the journal](scale.md#at-10000-hosts).

| 3,000 moves | target | before | after |
| --- | --- | --- | --- |
| over the wire limit of 83.9 s | 1.15 | 1.03 | 1.14 |
| standbys with a lag alert | 0 | 0 | 0 |
| lags checked; under-reported | none under-reported | 1,190; 0 | 1,307; 0 |
| moves sent elsewhere | 0 | 0 | 0 |
| `disk show`: median; p99, ms | p99 50 | 19; **185** | 16; **156** |
| `evacuate` accepted, s | 1 | **11** | **18** |
| handoff: median; worst, ms | | 27; 642 | 26; 934 |
| the leader's peak memory, GiB | | 2.5 | 2.3 |

The two runs are not alike. In the second, the evacuated hosts also held about 3,000 standbys of other hosts, which had to be placed too, and its
disks were not read back. Those of the first all read back right.

**`disk show` misses its target.** Nine requests in ten took under 26 ms, but a few times in a run all of them stalled for up to 0.9 s, while `/healthz` did not. It
must read etcd, which logged waits of up to 0.47 s while it applied an evacuation's large transactions. That explains some of the stalls, and the cause of the others was not found.

| the leader is killed in the middle of that evacuation | target | before | after |
| --- | --- | --- | --- |
| another controller leads, s | | 3.2 | 3.3 |
| it admits a move, by its log, s | 10 | 8 to 9 | 8.2 |
| the longest time in which the rig saw no admission, s | 10 | **23** | **10.5** |
| standbys with a lag alert; hosts taken for down | 0; 0 | **767; 180** | 0; 0 |
| moves sent elsewhere | 0 | **18** | 0 |
| lags checked; under-reported | none under-reported | 1,117; 0 | 1,382; 0 |
| over the wire limit | | 1.21 | 1.09 |
| `evacuate` accepted, s | 1 | **9.8** | **5.8** |
| a guest's longest write, s | | 2.3 | **8.5** |

The rig's figure is an upper bound, since it also counts the time before the death and that between its polls. Why one guest waited for 8.5 s was not proved. A forwarded connection that had gone silent was then kept for 8 s, and is now kept for about 3 s. No handoff reported a
pause of over 1.1 s. After the second run, all 3,231 disks that had a guest read back right. A rolling restart of the agents was not run at this size.

Other limits that showed at this size:

- `evacuate` checked under the leader's lock that everything has somewhere to go. With 3,000 disks and 3,000 standbys, no report was heard for 2.7 s.
  That check now runs the planner outside the lock, as every round of planning does. It has not been measured again at this size.
- `standby add` without `--to` looks at every host, which takes 26 to 35 ms. With 192 of them at once, `disk show` took up to 9 s.
- A controller that started took up to 29 s to load the registry. Restart the next one only once the last answers `tidewater status`.
  When all three were restarted 14 s apart, with only some of the changes made, about 1,500 standbys raised a lag alert.
- Each controller needs about 20,000 descriptors while another is down.

## On one machine, without TLS

These runs are older than those above. The lag alerts that they record have since been cured.

    cargo run --release -p tidewater-fleet -- run --under /dev/shm

This starts 2,000 real agents in 50 racks, three controllers and three members of etcd, and makes
sparse disks of 200 GB to 2 TB with 16 KiB of data each. Each trial puts 16 MiB on the disks that
will move. Links are 40 Mbit/s, and an evacuated host's guests write twice that, four fifths of it
to a fifth of their data. They leave with their disks. About 250 protected disks have guests too.
Afterwards every disk that had a guest is read back, with its standby, and at the end all disks are.

It needs about 35 GB of memory, disks included, 24,000 threads, and 12 or more free cores.
`--hosts`, `--racks` and `--trials` make it smaller; `scripts/test` runs it with 50 hosts.

- The machine was a virtual one of 32 cores that ran nothing else. Its host had other tenants.
- The data was in tmpfs, so syncs cost nothing. Links are the agents' own `--uplink`, on loopback.
- Agents ran at a lower priority than the controllers and etcd, which would have their own machines.
- `disk show` and `evacuate` are timed through the HTTP API, without starting a process.

### At rest

At fa0bab5, with the range of three runs from ee9e5c6 to 75dc9bd.

| | target | no standbys | 5,000 standbys |
| --- | --- | --- | --- |
| an agent's mean CPU, % of a core | 0.2 if idle | 0.04 | 0.15 (0.14 to 0.15) |
| the largest agent's PSS, MiB | 20 | 3.0 | 4.1 (4.1 to 4.4) |
| an agent's mean threads | | 1.1 | 8.6 |
| the busiest controller's CPU, cores | 2 | 0.48 (0.36 to 0.48) | 0.88 (0.70 to 0.88) |
| the largest controller's PSS, MiB | 1,024 | 357 | 388 |
| registry writes in 15 s | one for each host in 120 s: 250 | 232 | 224 |
| series of metrics | bounded | 28 | 128 |

With standbys an agent is at one end of five streams. These are asynchronous, and have a heartbeat a
second while the disk idles. Sync standbys have five: when all had, an agent took 0.41%. PSS divides
the binary among 2,000 processes: alone on a machine, agents that had taken part in evacuations
peaked at 24 to 43 MiB resident.

![A controller's CPU and memory grow less than in proportion to the hosts](earlier-scale.svg)

The plot is with standbys, at ee9e5c6: `run --hosts N --trials none`.

### Evacuations

| | target | 30 hosts | a rack of 40, capped at half | 30 hosts, all at once |
| --- | --- | --- | --- | --- |
| commit | | fa0bab5 | fa0bab5 | 75dc9bd |
| moves; most at once | | 600; 84 | 800; 38 | 600; 600 |
| time; wire limit, s | | 74.7; 67.1 | 162; 134 | 429; 67.1 |
| over the wire limit | 1.25, with admission | 1.11 | 1.21 | 6.4 |
| the moves' bytes over their data | | 1.06 | 1.07 | 4.4 |
| standbys with a lag alert | 0 | 0 | 0 | **75** |
| `evacuate` accepted, s | 1 | 0.51 | 0.54 | 0.97 |
| `disk show`: median; p99, ms | p99 50 | 2.9; 11 | 2.9; 13 | 2.2; 14 |
| moves that said they slow their guests | | 0 | 0 | 6 |
| handoff: median; worst, ms | | 7; 30 | 7; 26 | 6; 49 |
| a guest's longest write, ms | | 84 | 51 | 260 |
| registry writes | | 3,806 | 4,842 | 6,209 |
| the busiest controller: cores; MiB | 2; 1,024 | 1.16; 407 | 1.20; 499 | 1.16; 440 |

Every move completed, and after each run all 40,000 disks and their standbys read back right.

The first column was run again at 8a026bc, built without link-time optimisation: 1.12, no lag alert, `disk show` p99 11 ms, 1.27 cores for the busiest
controller, and every byte right. At rest an agent then took 0.07% of a core, and **0.21%** with standbys, where it had taken 0.04% and 0.15%. The cause was not measured.

**The miss** is the lag alerts with admission off. The evacuated hosts own 75 protected disks, and
their links are full for minutes, with mirrored writes going ahead of standbys. That is the likely
cause; which disks alerted was not recorded. No disk left in the first three minutes of that run.

Earlier runs were worse:

| 30 hosts; a rack | over the wire limit | `evacuate`, s | `disk show` p99, ms | lag alerts |
| --- | --- | --- | --- | --- |
| b48ac96, with its lock being timed | 1.11; 1.23 | 0.45; 0.35 | 27; 26 | 0; 0 |
| 1907252, on a busier host | 1.12; 1.24 | 0.76; 0.84 | **115**; **77** | 0; 0 |
| older code, beside builds and tests, at a load average of 300 to 500 | **1.32**; **1.50** | 0.41; **4.5** | **1,053**; **511** | 0; **4,205** |

The last row is what starved processes do, and nothing since has been shown to cure it. Lag includes
a report's age, so late reports raise alerts all over the fleet. The leader also lost its lease of
3 s several times, which once kept `evacuate` waiting for 34 s.

### Faults

At ee9e5c6.

| | target | measured |
| --- | --- | --- |
| the leading controller is killed: planning resumes, s | 10 | 6.5 |
| then etcd's leader | 10 | 2.3 |
| then a rack that 8 moves were going into just before | 10 | 1.9 |
| that evacuation, over the wire limit | | 1.12 |
| all 2,000 agents are killed and started: every disk serves, s | 60 | 15.2 |
| controllers, then agents, are restarted one by one: over the wire limit | | 1.28 |

Through the three kills no guest outside that rack met an error, and the longest write took 51 ms.
Nine moves were sent elsewhere, all of them bound for that rack. In the rolling restart, which reached
all 50 racks within the evacuation, nothing was lost and no move was sent elsewhere. But 2,044
standbys raised a lag alert, and `disk show` had a p99 of 577 ms. Why was not measured.

On the overloaded machine one run of the kills failed: etcd's election took 5 s, planning resumed
after 12.7 s, and a move was sent elsewhere for no fault of its destination. The planner was changed
for the last of these. The first two were not, so 10 s can still be missed there.

Consecutive versions work together, as [the runbook](../docs/runbook.md#an-upgrade) describes. That has been tested with four hosts, and not at this scale.

#### A power failure everywhere

    cargo run --release -p tidewater-fleet -- run --idle-seconds 1 --under /dev/shm \
        --trials restart,power,power-and-dead-hosts

The power trials kill etcd, the controllers and all 2,000 agents, and start them again together. The
last two columns are three runs each, which took turns on one machine.

| seconds | target | about 51a7eeb, on an earlier occasion | 51a7eeb | with claims sent together |
| --- | --- | --- | --- | --- |
| only the agents are restarted: every disk serves | 60 | 16.0, 19.5, 17.7 | 18.1, 17.4, 17.5 | 6.4, 7.3, 6.4 |
| the power fails, and every host returns: every disk serves | 30 | **38.2, 34.0, 40.2** | **43.0, 30.4, 31.5** | 19.7, 20.5, 20.8 |
| 20 hosts stay down: the others are up, and an alert gives the command | | | 14.2, 13.5, 13.3 | 13.0, 12.6, 12.9 |
| from `host waive --silent` until every disk of the others serves | 30 | 21.3, 24.4, 27.9 | 27.0, 25.6, 28.8 | 13.2, 10.5, 9.8 |

After each run of the last two columns, all 40,000 disks and their standbys read back right.

**The misses** came from the owners' claims of a new epoch. The logs show where the time went when
every host returned:

| seconds from the controllers' start | 51a7eeb | with claims sent together |
| --- | --- | --- |
| etcd is back, the registry is loaded, and a controller leads | 6.7, 6.7, 6.4 | 6.0, 6.0, 6.0 |
| the first disk serves, after the five seconds that unknown hosts get to report | 13.2, 12.6, 12.4 | 11.9, 12.5, 12.1 |
| the last disk serves | 41.3, 28.9, 30.1 | 17.5, 18.4, 18.5 |
| the trial has listed all disks, and seen that they serve | 43.0, 30.4, 31.5 | 19.7, 20.5, 20.8 |

Each claim was a request of its own, and cost four requests to etcd, so only 1,400 to 2,500 disks
started in a second. An agent now sends the claims that are waiting in one request, and the controller
commits them in one transaction. About 6,700 disks start in a second. Why one run at 51a7eeb was so
much slower than the other two was not measured.

No power is really cut in these trials. **Doubt is simulated** by touching each copy's identity file
on tmpfs, which changes its fingerprint as a reboot would. So no machine boots, no unsynced write is
lost, no cache is cold, and syncs cost nothing, also for etcd. Real machines will take longer.

## On separate machines

    tidewater-fleet outside --controller IP:PORT,... --sources HOST,... --evacuate 2,4,8,16 \
        --data-mib 8 --link 32Mbit

One site had 16 sources, three machines with a controller and etcd each, and six cores for the
guests. The other had 20 destinations. All but the guests' had one core. The network held what each
machine sent to the other site to 32 Mbit/s, which was also its `--uplink`. A host had 20 disks of
8 MiB, with no standbys, so the wire limit was 41.9 s. These were virtual machines whose traffic
went through tunnels: speeds vary between runs, and between machines by up to a factor of two.

With TLS, and packets of 60,000 bytes:

| round trip | hosts | data moved, MB/s | over the wire limit | handoff: median, worst, ms | longest write, ms | `disk show` p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2 ms | 2 | 7.4 | 1.09 | 84, 150 | 126 | **64** |
| | 4 | 14.7 | 1.09 | 98, 241 | 214 | **87** |
| | 8 | 29.1 | 1.10 | 116, 294 | 281 | **129** |
| | 16 | 57.9 | 1.11 | 136, 373 | 346 | **188** |
| 20 ms, before the planner's change below | 2 | 6.7 | **1.20** | 88, 2,193 | 2,189 | 28 |
| | 16 | 52.5 | **1.22** | 122, 1,078 | 1,062 | **75** |

Throughput grows in proportion to the hosts. No move was sent elsewhere, and every disk read back right. Each controller shared its one core with
etcd and the tunnel. Handoffs and `disk show` were several times slower than in the earlier runs below, and why was not measured.

Earlier, without TLS:

| round trip | packets | hosts | data moved, MB/s | over the wire limit | handoff: median, worst, ms | longest write, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 2 ms | 60,000 B | 2 | 7.5 | 1.07 | 19, 26 | 34 |
| | | 4 | 15.0 | 1.07 | 19, 53 | 29 |
| | | 8 | 29.9 | 1.07 | 24, 80 | 63 |
| | | 16 | 55.9 | 1.14 | 29, 557 | 1,173 |
| 20 ms | 60,000 B | 2 | 6.7 | 1.20 | 61, 433 | 4,699 |
| | | 16 | | **failed**, see below | | |
| 20 ms | 9,000 B | 2 | 7.4 | 1.08 | 46, 54 | 48 |
| | | 16 | 59.0 | 1.09 | 53, 103 | 383 |
| 20 ms, 0.1% lost each way | 9,000 B | 2 | 7.4 | 1.08 | 50, 77 | 52 |
| | | 16 | 59.0 | 1.09 | 57, 367 | 328 |

`disk show` then had a p99 of 33 ms at worst. In the 409 s with 9,000-byte packets, a source's agent used 5 to 17 s of CPU, a
destination's 1 to 5 s, and a controller 2 to 11 s and at most 41 MiB.

**The failure.** With packets of 60,000 bytes, 15 ms each on such a link, a stream heard nothing for 10 s, and two moves were sent elsewhere
with no fault. The cause is TCP's backing off at a full queue: plain connections through the same links were silent for up to 20 s, and for up to 8 s with 9,000-byte
packets ([the journal](scale.md#large-packets)). The planner now waits 60 s for a destination that is up while the source's other moves fill its link.

**Torture.** Without TLS, `torture outside --disks 16 --duration 270 --power-cuts --destroyed HOST` ran against
the same 36 hosts at 2 ms, through three partitions, three pauses, five power cuts (of a whole site's
agents, of one controller's machine, and of all three), and a machine replaced by an empty one.
It passed, with 3,429 handoffs, 494 promotions, 621,004 writes and 6,768 images of standbys.

**With TLS it failed twice,** both times with seed 3889837854 and the same faults. Those were three partitions, three pauses, five power cuts and a host that was emptied.
The links were held to 32 Mbit/s, and the controllers' one core was over 90% busy when that was sampled. Neither run found a lost write, a second writer or a wrong image of a standby.

| the guests' machine | handoffs; writes; images | what the checker found |
| --- | --- | --- |
| also held to 32 Mbit/s | 566; 284,739; 2,629 | One read was served by a host that no `disk show` had named as the standby. None of the 16 disks had recovered 30 s after the faults. |
| not held | 1,204; 563,353; 4,978 | One lag alert was missing. Three disks recovered late, after 30.2 to 34.5 s. |

Of these two, only the first run's history was kept.

- **The read was allowed, and the checker was wrong.** An evacuation had handed the disk to its standby. That made the former owner the standby, until it was replaced less than 2 s later.
  Its host served one more recovery point before it heard of that, and `disk show` never listed its copy as stale. The checker already allowed this of a standby that some view had shown.
  It now also infers such a standby from the handoff.
- **The missing alert had flapped.** The views around it all showed a lag of over 5 s. But the leader had ended the alert 0.3 s before, and raised it again 0.3 s after at a lag
  of 5.0 s, so the lag had dipped between two views. An alert now lasts until the standby has caught up, or its lag has fallen to 3 s. The checker is unchanged.
- **The late recoveries include the rig's own proof.** It then opened two connections for each of the 36 hosts, one after another, and started again after any failure.
  - In the first run, `disk show` showed each disk serving, and any standby current, within 4.2 s. Every proof then failed on a connection that timed out. The guests' machine counted 62,000 TCP timeouts,
    and 1,200 without the cap. For each disk, the median short connection took 0.13 to 0.61 s, so a proof needed 9 to 44 s even if none failed.
  - In the second run, the three proofs did succeed, and none of their attempts failed after the 30 s. So the rig's own slowness may be the cause there too, but without the history that cannot be shown.
    The planner's wait of 60 s is an unlikely cause, because it only delays sending a silent move elsewhere, and that move keeps trying its destination meanwhile.

**A third run failed in the same way, and shows where the time went.** It had the same seed, workload and proof, on 8023a962 with a log line for each step of the proof.
The earlier schedule of faults had not been kept, so this one had the same numbers of each kind at other times. The guests' machine was not held to 32 Mbit/s.
The last fault was a power cut of 20 hosts, whose agents were started 7.6 s before the rig began to count the 30 s.
Seven disks were late, and the checker found nothing else in 533 handoffs, 531,552 writes and 4,271 images. All times are in seconds:

| disk | first guest write, after the last fault | moves ended and standby current | then: 36 opens for writing | 36 writes and flushes | 36 opens and reads | recovered |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 0.0 | 1.7 | 6.6 | 1.3 | 8.2 | 18.8 |
| 13 | 3.5 | 1.7 | 7.1 | 1.4 | 8.0 | 18.9 |
| 14 | 0.0 | 3.5 | 6.2 | 1.4 | 8.1 | 20.0 |
| 1 | 3.8 | 1.8 | 6.7 | 2.1 | 9.4 | 20.8 |
| 8 | 1.1 | 2.6 | 6.9 | 2.0 | 8.6 | 20.9 |
| 5 | 3.3 | 3.9 | 6.5 | 1.7 | 8.4 | 21.3 |
| 11 | 3.4 | 7.7 | 6.5 | 1.0 | 6.9 | 22.7 |
| 7 | 3.6 | 5.5 | 6.0 | 2.9 | 9.3 | 24.1 |
| 4 | 0.0 | 6.5 | 5.1 | 9.9 | 10.4 | **32.2** |
| 12, attached | 0.9 | 2.8 | 20.6 | 2.4 | 8.0 | **34.4** |
| 6, attached | 0.0 | 3.5 | 21.4 | 2.3 | 7.4 | **34.9** |
| 3, attached | 0.0 | 1.3 | 25.3 | 1.8 | 7.2 | **36.0** |
| 15, attached | 1.6 | 2.8 | 25.1 | 1.0 | 7.1 | **36.4** |
| 9, attached | 13.7 | 4.7 | 24.4 | 1.1 | 6.5 | **37.0** |
| 0, attached | 0.7 | 3.9 | 31.4 | 1.9 | 7.0 | **44.4** |

The sixteenth disk was lost with the emptied host, which is allowed. Disk 9's first write came when its proof began to write, and why none came earlier was not examined.

**The proof was wrong.** Every disk had settled within 7.7 s of the rig's start, or 15.3 s of the last fault. None of the 1,080 connections through the hosts failed, and no step took over 2.5 s.
Going through the hosts took 14 to 40 s all the same. For an attached disk, each of the 36 rounds gave the same `disk attach` again and wrote through the same host.
These steps were slow with no fault too: the median `disk attach` took 0.50 to 0.58 s before the first fault, and 0.43 to 0.51 s during the proof.
The two busiest controllers used 87% and 95% of their one core, and the guests' machine opened over 1,000 connections a second.

The proof now makes the same requests through all hosts at once, and writes to an attached disk once. Every host must still succeed in one attempt, and the 30 s and the timeouts are unchanged.

**With that proof, one run passed.** It had the third run's binary, machines, seed and schedule, and made 501 handoffs, 78 promotions, 542,028 writes and 3,829 images.
One disk was lost with the emptied host. The other 15 recovered in 2.9 to 10.5 s, which is at most 18 s after the last fault. Each spent 0.7 to 9.1 s until its moves had ended and
its standby was current, and 1.0 to 4.1 s on the requests through all hosts.

The same cause very probably explains the second run, but its history is gone. The first run, with the guests' machine held to 32 Mbit/s, has not been repeated, and its connections did time out.

## At full size, in a model

    cargo test -p tidewater-planner --test planner -- --nocapture

The real planner runs in virtual time over 2,000 hosts, with 2 TB disks, guests that write 300 MB/s
uniformly, and 25 Gb/s links. Disks, latency and headers are left out.

| over the wire limit; the worst guest's share | the planner | one at a time for each host | all at once |
| --- | --- | --- | --- |
| 30 hosts (limit 3.6 h) | 1.051; 100% | 1.053; 100% | 5.4; 46% |
| the same, one disk in eight with a standby | 1.094; 100% | | |
| a rack of 40, behind 20 links' worth (limit 7.1 h) | 1.091; 100% | 1.091; 100% | 6.7; 23% |

One at a time loses only the gaps between moves, which are nothing beside 2 TB. The planner's gain
is over all at once, and in needing no tuning.

| over the wire limit | model | measured |
| --- | --- | --- |
| separate machines, 2 to 16 hosts | 1.05 | 1.07 to 1.14 |
| one machine, 30 hosts | 1.10 | 1.11 |
| one machine, a rack | 1.12 | 1.21 |
| one machine, all at once | 6.6 | 6.4 |

So the model is close where machines have CPU to spare, and kindest to a capped rack.

## From 77d8728d to c8a6084b

These sections were in the manual until [the final timings](final-timings.md) replaced them. Their plot had 0.21, 0.31 and 0.47 cores, and 174, 371 and 1,042 MiB, for 500, 1,000 and 2,000 hosts.

### Patching a fleet

    tidewater-fleet rollout run lab/workloads/fleet-mixed.json --under /dev/shm    # as root
    tidewater-fleet rollout generate full fleet.json --seed 211                    # another fleet to run

The agents are real and their guests write, but a whole fleet holds only about 1 GiB, and a reboot takes seconds. Rollouts have `--keep-standbys` unless the row says otherwise. The *best* is the best schedule known.
`fleet-mixed` ran alone at 77d8728d, on a virtual machine with 32 cores. The four generated fleets of 18 hosts ran side by side on such a machine at 19315581, three times. In one round that machine's own host was starved.

| fleet | time over the best | when starved | bytes over the best | the dry run's error | hosts' fills afterwards |
| --- | --- | --- | --- | --- | --- |
| the target | 1.25 | | 1.1 | 20% | |
| `fleet-mixed`: median (worst) of three | 1.06 (1.07) | | 0.97 (0.99) | 2% (3%) | 54 to 85% |
| the same, moving standbys too, as is the default | 1.16 | | 1.26, with no target | 1% | 56 to 86% |
| `uneven`, seed 401 | 1.16, 1.20 | 1.48 | 1.01 | 3% | 58 to 85% |
| `standbys`, seed 401 | **1.32**, 1.24 | 1.56 | 0.99 | 11% | 64 to 89% |
| `full`, seed 211: every host is 90% full | 1.24, **1.28** | 1.48 | 1.05 | 8% | 75 to 95% |
| `giants`, seed 401: huge VMs | 1.25 to **1.43**, in five runs | 1.50 | 1.03 | 6% | 68 to 91% |

Every byte was right, no guest met an error, and no VM was handed over more than twice. In the generated fleets the time left was off by at most 13% of the whole. When starved, it and the dry run were off by up to **26%**.
[The journal](rollout-plans.md#against-berths-alone) has every run.

In [the scheduler's model](rollout-schedule.md#at-full-size), 2,000 hosts of 22 TB take 5.5 to 6.9 days with 30 out, and 21 to 25 hours with 300 out and 30 down. The targets are 7 days and 48 hours.

### 6,000 moves among 2,000 hosts

    scripts/fleet-agents start        # on each machine that runs agents
    tidewater-fleet outside --controller IP:PORT,... --tls DIR --whole-fleet --sources HOST,... --data-mib 2 --link 4Mbit

One order empties 300 of 2,000 real agents, whose guests write twice what the links carry. The fleet has 40,000 sparse disks and 5,000 standbys, none of them on those 300 hosts. The agents keep their data in memory.
Eight machines ran the agents, three a controller each, and one the guests. Those had eight cores, and etcd had three machines of four. All were virtual, with a round trip of 2 ms or more, and **other tenants took
up to 17% of their time.** The build was of c8a6084b without link-time optimization, and the first run lacked its last change to placement.

| | target | two runs | the leader is killed |
| --- | --- | --- | --- |
| `evacuate` accepted, s | 1 | **2.4, 4.1** | **4.0** |
| time over the wire limit of 83.9 s | 1.15 | 1.01, **1.154** | 1.09 |
| `disk show`: p99, ms | 50, without faults | **156, 218** | 220 |
| standbys with a lag alert | 0 | 0, **5,000** | **2,843** |
| a guest's longest write, s | | 3.2, 10.2 | 7.0 |
| another controller leads; it admits a move, s | 5 for the move | | 3.3; 4.98 |

In the second run the controller did not answer for 5 s, for an unknown reason, and the disks were not read back. In the other two, every disk that had a guest read back right. [The journal](controller-cost.md) has the profiles.

### What an agent uses

    tidewater-fleet run --trials none --under /dev/shm
    tidewater-fleet run --hosts 6 --racks 3 --disks-per-host 8 --trials churn --data-mib 4 --link 2Gbit --under /dev/shm

| the mean of 2,000 agents with 20 disks each, on a virtual machine of 32 cores | threads | % of a core, with a target of 0.2 | MiB |
| --- | --- | --- | --- |
| idle | 2.0 | 0.09 | 2.8 |
| at one end of five idle streams to standbys | 8.0 | **0.29** | 5.9 |

In the second trial, six agents made 18,432 moves. At rest after each quarter of those, an agent had 32, 34, 32 and 35 MiB.

### What the controller uses

    scripts/controller-cost measure 500 1000 2000 > docs/controller-cost.csv
    scripts/controller-cost plot < docs/controller-cost.csv > docs/controller-cost.svg

These hosts are *light agents*, which speak the real protocol but store nothing. They ran on a busy, shared virtual machine. The cost still grows with the fleet, because each host reports once or twice a second. At 2,000 hosts the leader had **1,042 MiB**, against a target of 1,024.

**This version has finished no run with 10,000 hosts, and no rollout over 2,000 agents.** The first command [needs 96 s](busy-leader.md#on-a-quiet-machine) on 32 cores to set up its fleet, and was stopped soon after. The second ran out of three minutes on a starved machine:

    tidewater-fleet run --light --hosts 10000 --racks 250 --evacuate 300 --trials admitted,leader
    tidewater-fleet run --hosts 2001 --disks-per-host 4 --evacuate 300 --trials rollout

## Figures that the manual had until 229de482

Each is from one run on a Zen 3 virtual machine with 32 cores, and a figure in bold misses its target.

### Patching a fleet, at bbaefb34 and 8d93bc86

    tidewater-fleet rollout run lab/workloads/fleet-mixed.json --under /dev/shm    # as root
    tidewater-fleet rollout generate full fleet.json --seed 702                    # another fleet to run

Each fleet has 18 real agents and writing guests, but holds only about 1 GiB, and a reboot takes seconds. Rollouts have `--keep-standbys` unless the row says otherwise. The *best* is the best schedule known.
The first row is of bbaefb34, which ran alone and [took turns with the last release](costs-of-the-bug-round.md#the-second-series). That took 1.01 (1.05) times the best. The other fleets ran side by side at 8d93bc86, and probably take longer now.
Cells read "median (worst)" of three rounds, whose generated fleets had the new seeds 702 to 704.

| fleet | time over the best | bytes over the best | the dry run's error | hosts' fills afterwards |
| --- | --- | --- | --- | --- |
| the target | 1.25 | 1.1 | 20% | |
| `fleet-mixed` | 1.14 (1.21) | 0.95 (0.99) | 12% (14%) | 39 to 82% |
| the same, moving standbys too, as is the default | 1.08 (1.14) | 1.10 (1.11), with no target | 1% (1%) | 35 to 83% |
| `uneven` | 1.14 (1.18) | 0.98 (1.00) | 7% (8%) | 59 to 88% |
| `giants`: huge VMs | 1.19 (1.25) | 1.02 (1.02) | 8% (9%) | 66 to 91% |
| `standbys` | **1.27** (1.27) | 1.03 (1.10) | 8% (10%) | 61 to 89% |
| `full`: every host is 90% full | 1.21, **2.02, unfinished** | 1.02, 1.03 | 4%, **31%** | 76 to 96% |

**Two of the three full fleets went wrong.** One was still draining its last host when it was stopped after 170 s. In the other, a VM came to a host that had begun to empty, as a rollout's [last resorts](../docs/rollouts.md#where-the-vms-go-and-how-long-it-takes) allow but the benchmark does not.
A fourth `giants` took **1.38** at 02702c25. In every run that ended, every byte was right, no guest met an error, and no VM was handed over more than twice.

    tidewater-fleet run --hosts 2001 --disks-per-host 4 --evacuate 300 --trials rollout --under /dev/shm

At 8d93bc86 this patched 2,000 real agents in 436 s, with 300 out at once and 15,510 moves. All 8,004 disks, which were nearly empty, read back right. A guest's longest write took 4.9 s, and `disk show` had a p99 of **59 ms**.
The rollout nearly stood still for over a minute near its end, and gave no useful estimate of the time left.

In [the scheduler's model](rollout-schedule.md#at-full-size), 2,000 hosts of 22 TB take 5.5 to 6.9 days with 30 out, and 21 to 25 hours with 300 out and 30 down. The targets are 7 days and 48 hours.

### An agent, at 8d93bc86

    tidewater-fleet run --hosts 2001 --disks-per-host 4 --trials none --under /dev/shm

| the mean agent, at 8d93bc86 | threads | % of a core, with a target of 0.2 | MiB |
| --- | --- | --- | --- |
| with four idle disks | 2.0 | 0.07 | 2.0 |
| and one end of an idle stream to a standby | 3.4 | 0.12 | 3.2 |

In [earlier runs](earlier-scale.md#what-an-agent-uses), five such streams took **0.29%**, and an agent's memory stayed between 32 and 35 MiB over 18,432 moves.

### The controller, at 02702c25

    scripts/controller-cost measure 2000 10000 > docs/controller-cost.csv
    scripts/controller-cost plot < docs/controller-cost.csv > docs/controller-cost.svg

![The leader's cores and memory at rest, against the number of hosts](../docs/controller-cost.svg)

The two points are of idle light agents at 02702c25. The cost grows with the fleet, because each host reports once a second. With 2,000 hosts whose guests write, the leader now uses 0.55 cores and 430 MiB at rest.
