# The controller's work follows what changes

Date: 2027-01-08. Status: in force, with targets missed. [docs/scale.md](../docs/scale.md) has the latest figures, and [a later entry](busy-leader.md) follows up what went wrong here.

## The problem

The [reconciler](reconciler.md) was driven by changes, but alerts, grants, roll calls, failover, garbage collection and placement each walked every host or every
disk, up to several times a second. With 1,000 light agents and 3,000 moves on a loaded machine, the order took 3.5 s, the evacuation 1.5 times its wire limit, and planning paused for up to 7 s.

## What was changed

| change | what it gained by itself |
| --- | --- |
| Each report is judged once as routine or as news. Alerts and grants look at the news, at overdue hosts, and at a slice of the rest in turn, which bounds the harm of a forgotten wakeup. | It was not measured alone. At rest with 1,000 light agents, all changes together gained nothing: 0.34 cores before and after. Hearing the reports is the cost. |
| Roll calls, failover and garbage collection read indexes. Failover and roll calls share their task with nothing. | It was not measured alone. |
| Placement chooses among a sample of the hosts. | It was not measured alone. |
| A placement's search ends even if every host is being sent to. | The search had taken 13 of the 13.7 s of one round. The round that showed that was not repeated. |
| The watch delivers all that has arrived at once, where it had waited for the lock for each transaction. | Measured with the next row. Storing the first round took 1.0 s, not 1.7. |
| A large evacuation is counted in slices when it is shown. | The mean long hold of the lock for that fell from 112 ms to 21 ms, and to 45 ms in another run. The worst is still 0.27 s. |
| A new leader admits queued moves whose hosts it has heard, without waiting for all. | The first admission came 1.6 s after the election, not 3.3 s. |

## The question for a cluster

On one machine of 32 cores, 2,000 real agents with 6,000 writing guests reached the kernel's limit of 32,768 threads (32,683 were counted), and the
evacuation did not end within 260 s. So that run cannot say whether the controller meets its targets with real agents when it has cores of its own.
The smallest cluster that can say so has 8 machines for the agents, and one for each controller, each member of etcd and the rig.

These are all its runs, in order. The agents were never restarted. The machines lost 2 to 17% of their time to other tenants, so single runs prove little.

| the controllers | fault | accepted, s | over the wire limit | `disk show` p99, ms | lag alerts | first admission after the kill, s |
| --- | --- | --- | --- | --- | --- | --- |
| without scans; the sources also held about 4,000 standbys | none | 32 | not awaited | | thousands | |
| with the bounded search | none | 3.4 | 1.05 | 141 | 0 | |
| with the watch and the slices | all three were down for about 30 s, by mistake | | 1.54 | 267 | 258 | |
| the same | none | 2.4 | 1.01 | 156 | 0 | |
| final | the leader is killed | 4.0 | 1.09 | 220 | 2,843 | 4.98 |
| final | none | 4.1 | 1.154 | 218 | 5,000 | |
| 8d2f23ed, before all this | the leader is killed | 5.2 | 1.23 | 337 | 0 | 7.0 |

**The old controller raised no lag alert after its election, and the new one did.** That may be a regression. A new leader has 1.5 s to hear every host before it raises them, and now also
plans in that time. Some alerts had fired before the kill too, so the machines may just have been slower then. The stall of 5 s in the last run of the final code was not traced.

## Where the time goes

Of the 2.4 s for an order, about 0.25 s go to cordons and homes, 0.25 s to the plan, and 1.0 s to storing 12,600 keys and reading them back. The rest is the check beforehand, which plans too, and the answer.
During the moves the leader uses 3 cores. About a third of that is JSON, most of it decoding, and a quarter is HTTP, TLS and the runtime. The planner has under 2%.
A round takes 0.5 to 1.5 s, of which it reads for about a quarter. It reads every queued move, and takes turns at the lock with the reports.

## What went wrong

- The scans were expected to be the leader's cost at rest. They were not. A run of 4,000 light agents for the plot ran out of time on a shared machine.
- The bounded search first went by name, and so gave one host 105 standbys where 8 were its share. A new test found that. It now takes strides.
- The rig put nearly all standbys on the sources, because those were still empty. That mistake is what showed the quadratic search.
- 10,000 light agents needed 34 s to register. Making their 200,000 disks by requests was too slow, so the rig now writes them to the registry. On a starved machine they had not all registered
  after 240 s. A poll through `Controller::until` held the lock for 98 s of that, which suggests a scan in a request that waits.
- On that machine, runs of 6,000 moves among 1,000, 2,000 and 5,000 light agents went side by side. Two ran out of time. The other counted 11 broken promises, whose text was lost.
  On another overloaded machine, such a breach was a move that was sent elsewhere because its destination seemed silent. The rollout over 2,000 agents was accepted in 1.1 s and then ran out of time.

## What is left

To accept an order in 1 s, queued moves should not be stored at all. Reports need a cheaper encoding. Metrics, `status`, the check before an order and mending still read every host.
