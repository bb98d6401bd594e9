# Telling a dead host from a busy one

Date: 2027-01-08. Status: in force.

No guest should wait a second for a machine that it can do without. Four waits were longer: 1.5 s for a silent sync standby, 2.2 s for a destination that had been sent the cutover, 1 s
before a second controller was asked, and etcd's election.

## Options for a standby or a destination

| option | verdict |
| --- | --- |
| Shorten the timeouts to 0.6 s | Sound drives stall for that long, above all under the load of an evacuation. Each stall would cost a standby its guarantee. |
| Ask the kernel whether TCP is being acknowledged | It needs no process to be scheduled. But the kernel of a frozen agent acknowledges, and so does a proxy. |
| Heartbeats between all hosts that share a disk | They cost something all the time, and the stream's own thread syncs, so they would need another connection. |
| **Ask the peer's agent, only when a guest is already waiting** | Chosen. It needs no new message, so it works with version 9. |

After 200 ms of silence the owner opens a new connection, and exchanges versions. The agent's main thread answers that, and never waits for a drive. An agent that answers keeps the old, longer timeouts.
One that has answered neither that nor the stream after another 400 ms and four round trips is *gone*, and its stream counts as lost. Three things protect a machine that is merely starved:

- The 400 ms are counted in sleeps of 50 ms, so the owner's own pause does not count. The stream now also takes its own pauses off the 1.5 s.
- The last 250 ms begin only when the owner's own drive has made a durable write. Hosts that share storage stall together, and an agent can block on its log.
- With no guest waiting there is no hurry, and nothing is asked.

The protocol is unchanged. The models already let a stream be lost, and a cutover fail, at any moment.

## The control plane

A compare-and-swap that has had no answer for 150 ms sends its controller a health check, and goes to the next one too if that is unanswered for 300 ms. Simply hedging sooner
would have doubled the load on a slow registry, and a claim that is made twice costs another epoch.

A guest waits for etcd's election only if the leader fails between the source's last look at the registry and the commit. That look came before the pre-sync, which takes up to 2 s on a busy drive. It is now repeated after a
pre-sync of over 50 ms, so the window is little more than the pause itself. A shorter `--election-timeout` would shorten the wait, but etcd shares its hosts' drives, and a needless election holds up every handoff.

## Measured

`frozen_destination_holds_a_handoff.py` aims at the two waits, one run each. A destination that freezes at the cutover cost the guest 2.23 s at 14f354d1, and now costs 0.69 s. A frozen standby cost 1.60 s, and now 0.66 s.

`tidewater-bench faults` strikes at a random moment of an evacuation of 16 disks, which takes 60 s. "Before" is 14f354d1. Each figure is from one run. Both versions ran side by side, 26 clusters at
once on an otherwise idle machine of 32 cores, which they kept busy. So the links were of only 100 Mb/s, the drives were in memory, and there was no TLS. Every byte was right.

| fault | worst stall before, ms | now | p99.9 before, ms | now | time over that with no fault, before | now |
| --- | --- | --- | --- | --- | --- | --- |
| none | 138 | 139 | 36 | 36 | 1.00 | 1.00 |
| a destination dies | 194 | 140 | 46 | 33 | 1.05 | 1.02 |
| a destination freezes | 143 | 123 | 38 | 38 | 1.06 | 1.02 |
| a destination slows | 974 | 655 | 316 | 223 | 1.88 | 1.06 |
| a standby's host dies | 1,670 | 786 | 38 | 42 | 1.00 | 1.00 |
| a standby's host freezes | 1,657 | 766 | 51 | 50 | 1.00 | 1.00 |
| a standby's host slows | 311 | 248 | 118 | 120 | 1.00 | 1.00 |
| the leading controller dies | 184 | 147 | 41 | 44 | 1.04 | 1.00 |
| the leading controller freezes | 250 | 135 | 38 | 40 | 1.05 | 1.00 |
| the leading controller slows | 495 | 170 | 37 | 40 | 1.00 | 1.00 |
| etcd's leader dies | 158 | 329 | 39 | 37 | 1.00 | 1.00 |
| etcd's leader freezes | 153 | 153 | 44 | 34 | 1.00 | 1.00 |
| etcd's leader slows | 359 | 302 | 43 | 37 | 1.02 | 1.02 |

The shorter stall for a standby's host is this entry's gain. The shorter time with a slow destination is not: it comes from the controller, which [sends those moves elsewhere](slow-machines.md). Without that, the changes here took 1.6 times as long.

No fault of these runs fell into a handoff's pause. The 16 pauses took 40 ms each, which is 1% of the evacuation. That is about the chance that a failure of etcd's leader makes one of this host's guests wait for the election, of 1 to 2 s.
Disks of life size take minutes each, and the chance falls in proportion.
