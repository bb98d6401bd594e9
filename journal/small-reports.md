# A busy fleet's reports, orders and rollouts

Date: 2027-01-10. Status: in force, with targets missed. This goes on from [a busy leader](busy-leader.md) and [views](views.md), and [pulses](pulses.md) goes on from it.

## The problem

All earlier figures were of idle fleets. Every write changes a copy's position and rates, so a host whose guests write listed all its copies, in 15.7 KB, and did so four times a second. 5,000 such hosts raised 7,450 false lag alerts,
and 10,000 kept the leader busy with their own retries.

    tidewater-fleet run --light --hosts 2000 --evacuate 300 --trials admitted --data-mib 8 --under /dev/shm

Light agents now report moving positions and their guests' activity, with the real agent's code for abridging. They still have no attachments, which make a real report about 3 KB longer.

## Reports

| option | verdict |
| --- | --- |
| Send a written copy's figures only every 10 s | A prototype cut a report to a seventh. But a standby's position comes with every report, and its owner's would be 10 s old. A roll call takes the higher of their marks, and would find the owner older than the disk is known to be. A lone disk's rollback by up to 10 s would also go unseen. Rejected by reading. |
| **Send every change, as a row of numbers** | Chosen. A row has about 70 bytes, where a copy has 700. The leader has exactly what it had before, which a test checks after each of 2,000 random reports. |
| A heartbeat that also leaves out the host's unchanged lists | Not built. Decoding is 14% of the leader's time at rest, and this would save only a part of that. |

In a fleet of over 500 hosts, an owner whose standbys keep up now reports once a second. It hurries from a lag of 1 s on, so the alert is as prompt as before. **Such an owner's high-water mark can now be 1 s old, where it was 0.25 s.**
That was already so for every host without a standby, and no promise names a shorter time.

On a busy machine, 1,000 written hosts took 1.43 cores of the leader before, and 2,000 took 0.78 to 0.89 after, although they then reported their activity too. So a host costs about 0.3 of what it did. That is nearly all from the longer interval.

## A slow answer must not make more work

- An agent that got no answer within a second sent its report through another controller too. The leader took that copy for a gap, and asked for every copy. It now simply answers.
- In a large fleet an agent waits up to three times as long while answers are slow. With more, a controller that hangs would make it count as down.
- Each registration made its own commit, and was turned away after 0.7 s. With 10,000 hosts on a busy machine, 2,567 had joined after 135 s. With one round for all that wait, 8,772 had. On a quiet machine all were up after 10.6 s, against 21 s in [an earlier run](busy-leader.md#on-a-quiet-machine).

## A large order

A script that runs `evacuate --json` may count on the moves in the answer, and so may a program that calls the API. Both still get them, after the loops' first round and not after every host's examination. Anybody else gets the answer once the
order is stored. Answering with the forecast's moves, under ids that the planner would use later, was rejected: a move that is then never made would be a wrong answer.

## A restart of all controllers

Nobody can then vouch for etcd's past, so [a new generation must begin](registry-runs.md), and every record must be settled again. That stays. The moving disks are now settled first, and each batch is stored at once.

## A large rollout

A round now withdraws every ended intent, and queues once behind the workers and not for each step. A worker gives its place up while a host examines its copies. The estimate is stretched by how the last forecasts have turned out
(`controller/rollout/pace.rs`). Measuring the hosts' rate directly was rejected, because a fleet whose large hosts go first would then get a worse estimate than the model gives.

## Measured

These are single runs on a quiet machine of 32 virtual cores, where three fleets of 2,000 hosts ran side by side on ten cores each. Disks have 8 MiB, so the wire limit is 34 s, and handoffs come twice as fast as in earlier runs.

| | measured | target |
| --- | --- | --- |
| the leader at rest, with and without TLS | 0.55 cores; 429 and 362 MiB | |
| 6,000 moves are accepted; the answer has them all, s | 0.34 and 0.36; 2.2 and 1.8 | 0.5 |
| their time over the wire limit | **1.22** | 1.1 |
| `disk show` from the moment of the order: median; p99, ms | 20; **1,262** | 25 |
| etcd runs for a fifth of the time, for 30 s | costs 10 s | 35 |
| lag alerts | **9** and **5**, all of promoted disks, whose light owners then waited for their next orders before they reported | 0 |
| a rollout with 300 out | 1,191 hosts done after 158 s, with a pause of **over 10 s** | 5 s |

**10,000 hosts had all joined after 10.6 s, but their standbys were not all current after 185 s,** when the run was stopped.

## The roofline, and what comes next

Reports are applied on one thread. At rest that is 39% of the leader's samples, or about 100 µs for each report on the quiet machine. **So 10,000 hosts fill that thread.** The profile is flat: a report follows some fifty chains of pointers
through the hosts, the records, the lags, the marks and the health, and nearly each misses the cache. No item is over 5%. By reasoning, a path for calm reports would halve that, and only shards of the hosts' table would lift the limit.

A new leader still starts cold. A report that a follower had kept could not be dated by the new leader's clock, so it would prove no lag and answer no roll call. Each host would have to report anyway.

## What only separate machines can answer

1. Do the latencies and the election hold with TLS, real round trips, and cores for the leader alone? Here the agents, etcd and all controllers share the cores, and `disk show` passes through about ten of their queues. All light agents also
   share one address, so a reconnection searches for a free port. Five machines of eight cores would do: three with a controller and a member of etcd each, and two with

       tidewater-fleet light --controller A,B,C --authority CA_DIR --listen OWN_IP --first FIRST --hosts 2500    # twice on each

   and `tidewater-fleet outside` for the trial. That is not worth doing before 10,000 hosts are calm on one machine.
2. Do 2,000 real agents with writing guests finish 6,000 moves, with every byte right and no false alert, while machines lose power and are cut off? `tidewater-fleet outside --whole-fleet --faults kills` drives that.
