# Limits and statistics for each disk

Date: 2027-01-05. Status: in force.

## The problem

libvirt refuses I/O limits and statistics for a vhost-user disk, because QEMU never sees its requests. An operator had to choose between
those and a guest that survives its agent's restart.

## Where a limit is enforced

| option | why not, or why |
| --- | --- |
| on the guest's host | Guests on several hosts would each get the whole limit, and each kind of export would need it. |
| with the cgroup `io.max` | It limits a process or a thread, and an agent's threads are shared by disks. It would also slow moves. |
| **at the owner, before the gate** | Chosen. Every request of every protocol passes there once, and a handoff does not wait for those that are held back. |

A request is charged when it passes, and may put the bucket into debt. Charging on arrival would be simpler, but a forwarding host replaces a
connection that is silent for 8 s and sends its requests again. Each try would then add to the debt, and none would ever pass.

Separate limits for reads and writes, and bursts that last for minutes, were left out. They would be more buckets in the same place.

## How statistics reach an operator

| option | why not, or why |
| --- | --- |
| in each host's report | Reports leave out the copies that have not changed. Counters would put every disk that is read into every report. |
| the command asks the agent | Operators' machines would need to reach every host, and `--metrics` is optional. |
| **a host task, when asked** | Chosen. It costs one round of orders and one report, and nothing while nobody looks. |

Prometheus scrapes the agents, so the controllers are not involved in that. The histogram has six buckets, a factor of ten apart. That makes 31 series
for each disk, or 1.2 million for 40,000 disks. Buckets a factor of two apart would make 2.8 million.

## What it costs

Each request reads the clock twice and makes three atomic additions. Those took 70 ns in a loop of their own, which is 0.5% of a core at 75,000 requests
a second. The serving benchmark was not repeated. A disk without limits pays one atomic load for them.
