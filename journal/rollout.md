# A rollout is stored, and only hands hosts out

2027-01-08. In force.

## The problem

An operator's own loop over `evacuate`, `host wait` and `evacuation return` died with its terminal, had no deadline, and could not be resumed. `examples/patch-racks` was such a loop, and had had two defects of its own.
This entry is about the order's life. The choice of hosts and destinations is the scheduler's.

## What is stored

| option | written for each step at 10,000 hosts | verdict |
| --- | --- | --- |
| one entry with every host's state | about 2 MB, by arithmetic | It does not fit in a transaction of 1 MiB. |
| the selectors only, resolved at each step | nothing | A host that joins later, with the new kernel already, would be rebooted. |
| an entry for each host, made at the start | under 1 kB | The start takes 80 transactions, and can be cut short. |
| **a roster that is written once, and an entry for each host that has begun** | under 1 kB | Chosen. The start is one transaction, for up to 15,000 names of 63 characters. |

Every step also rewrites one shared entry. So two leaders, or a leader and a worker, cannot each see room for one more host. That serializes all steps, but a host has only about six.

## What `ready` means

The commands have no step with which an orchestrator claims a host, so the state that it polls must carry the limits.

- *Empty, and perhaps waiting for a place.* This was the first draft. An orchestrator that patches every `ready` host would then pass `--max-down`, the canaries and the rule for etcd.
- *The leader moves a host to `down` by itself.* With a dead worker, hosts would time out that nobody had touched.
- **`ready` holds a place, and means "patch it now".** Chosen. An empty host that waits is shown as `draining`, with the reason. A pause withdraws `ready`, but the host keeps its place, because an orchestrator may already have begun.

A host that has failed gives up its place. Otherwise `--max-out 1 --max-failures 2` could never go on.

## When a host is back

`--exec` may return while the agent's last report is from before its death, and a host counts as up for 5 s. So the report must be from after the command's end.
Clocks could show that only to within a round trip, and an idle agent reports once a second. Instead the turn's revision goes into the host's orders, the agent reports at once, and that report names the revision that it has seen.
The same evidence is needed before a host is ready.

## How long the steps take

These are from the controller's log, for 40 turns of empty hosts with `--exec true`, in a debug build on 32 cores with a load of 135. Each step is one commit, and some need a report too.

| step | median, ms | worst, ms |
| --- | --- | --- |
| from empty to having a place | 4 | 8 |
| to ready, by a fresh report | 9 | 19 |
| to taken, which starts a process | 18 | 30 |
| to patched | 11 | 21 |
| to done, by a fresh report | 9 | 24 |
| until the next host drains | 8 | 17 |

The lab's light agents do not report when they are asked to. With 2,000 of them and 30 places, a turn held its place for about 2 s, and 1,085 hosts were done in 100 s. The controller then used 1.7 cores,
against 0.8 at rest, and `disk show` was no slower (a p99 of 62 ms against 105, which is the machine's noise).

The first version rendered every host under the lock for each answer, and each worker's call got all of them. That is quadratic in the fleet, so those calls now get only the hosts that are out, and scans are made in slices.

## A guest that stays

A host is not handed out while any guest is connected to it, even through a plain `follow/` export. Waiting for a while and then rebooting it would let more rollouts end unaided, but would cut a running VM off its disk.

## Once for each host

| option | the worker is killed | the worker is cut off |
| --- | --- | --- |
| the worker runs the command and reports | The outcome is lost, and the host times out. | It reports later. |
| a lease, which another worker takes over | The command runs twice. | The first command may reboot a host that has its VMs again. |
| **a supervisor for each command, in a session of its own** | It runs on, and reports. | It reports later. |

A supervisor's name has its process group, its boot and its PID namespace. Another worker takes over only if it can see that the whole group has gone. Output goes to a file with no name, because a pipe would kill the command
once the worker had died.

The patcher notes each step on its own drive first. A script that was cut short counts as failed, and is not run again.

## A sync standby that stays

Killing its host makes guests wait until the owner has noticed, and for ever if no controller answers. `Standby::is_excused` makes the owner's enrollment treat it as lost while it still answers.
That is a case which the models already have, so the protocol is unchanged. Switching the mode to async and back would have done the same, but a restored registry could then forget that the standby was meant to be sync.

## Windows

`opening-hours` parses OpenStreetMap's form, `Mo-Fr 22:00-06:00`, and brings `chrono`. Cron expressions name instants and not periods. So a small reader takes the words, and `jiff` does all that concerns calendars and zones.
