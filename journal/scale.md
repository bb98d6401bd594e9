# What gave way on the road to 2,000 hosts

**Problem.** Every part had been tested with a few hosts, and the controller with 2,000 scripted
ones. `lab/fleet` (00e53cd) ran real ones. Each figure here is one run, on 32 cores that were shared
with builds and other tests. `docs/scale.md` has where it ended.

I expected an idle agent's cost to be the trouble. It never was: 0.04% of a core and 2.4 MiB from
the first run. All that failed was a queue that got slower as it got longer.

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
