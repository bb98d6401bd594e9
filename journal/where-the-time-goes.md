# Where an evacuation's time goes at full size

Date: 2027-01-10. Status: in force.

## The question

One machine cannot say what 2,000 real agents do with real round trips, since there they share their cores with the leader and etcd. So how near the wire limit does one order for 6,000 moves come on separate machines,
and what gives way first when the links get ten times faster?

## The method

    scripts/fleet-agents start        # on each machine that runs agents
    tidewater-fleet outside --controller A,B,C --tls DIR --whole-fleet --sources HOST,... --link 4Mbit --data-mib 2
    tidewater-fleet outside --controller A,B,C --tls DIR --whole-fleet --sources HOST,... --link 40Mbit --data-mib 4 --guests-write 0.2

The fleet has the full numbers: 2,000 real agents, 40,000 disks of 200 GB to 2 TB, and 5,000 standbys, all under TLS. One order empties 300 hosts, whose guests write about 300 MB/s together.
**The data and the links are scaled down,** and the agents keep their data in memory. So this shows what coordination costs. What one host's data path costs is in [thin-disks.md](thin-disks.md).

There were twenty virtual machines of eight cores. Sixteen ran 125 agents each, three a controller and a member of etcd, and one the guests. Their round trip is 2 ms at best, and was 10 to 13 ms as etcd measured it under load.
**Other tenants took up to 47% of a machine's time.** The build had no link-time optimization. Each column is one run.

*The limit* is a host's data over its link: 20 disks of 2 MiB at 4 Mb/s, or of 4 MiB at 40 Mb/s. It leaves out rewritten blocks, and counts the one disk in eight that has a standby although that need not be sent.
The rig looks at the evacuation about once a second (`lab/fleet/src/timeline.rs`), and nothing is seen before the order's whole answer has come. The machines' shares are from `/proc`.

## The first table, at 229de482

| | 4 Mb/s | 40 Mb/s |
| --- | --- | --- |
| the time; the limit, s | 92.3; 83.9 | 40.5; 16.8 |
| **time over the limit** | **1.10** | **2.41** |
| *When half, 90% and the last of the hosts had got there, s* | | |
| its first move is admitted, as first seen | 2.5, 2.5, 2.5 | 2.8, 2.8, 2.8 |
| its first disk has left | 8.2, 8.2, 8.2 | 8.8, 8.8, 11.6 |
| its last move is admitted | 72.9, 78.0, 81.9 | 27.8, 34.3, 38.1 |
| its last disk has left | 83.0, 86.7, 92.4 | 29.5, 36.5, 40.5 |
| the long tail, s | 5.7 | 4.0 |
| *Single requests: the median and the slowest 1%, ms* | | |
| a handoff's pause, [which was understated](bugs/pause-is-understated-in-a-large-fleet.md) | 1.6, 736 | 7.2, 1,254 |
| `disk show` | 20, 657 | 63, 1,123 |
| *What the hosts did up to the 90%* | | |
| sending as fast as the link allows | 70.5% | 12.8% |
| copying, while its first move waited for a turn (see below) | 14.2% | 47.5% |
| copying, but short of a processor | 0.7% | 12.1% |
| copying, but limited by a drive, by the guest's writes or by nothing known | 1.8% | 6.4% |
| only catching up and handing over | 9.7% | 11.4% |
| waiting for an admission | 0 | 0.6% |
| not yet seen | 3.1% | 9.1% |
| *The machines up to the 90%* | | |
| the agents': computing; taken by other tenants | 31 to 42%; 1 to 47% | 43 to 71%; 1 to 45% |
| the agents': waiting for a drive | under 1% | about 1% |
| the leader; the busiest member of etcd, cores | 3.0; 1.2 | 3.1; 2.5 |
| the busiest drive of etcd is in use | 15% | 23% |
| *What went wrong* | | |
| standbys with a lag alert | 1 | 38 |
| moves that were sent elsewhere after sending nothing | 0 | 2 |
| the longest write of the median guest; of any, s | 0.7; 4.1 | 1.0; 7.6 |

The row of turns is a flaw of the first rig, which took the limit of a host's first move even if another had the turn. It now takes that other's.

**Why the last were last.** They had no more work: their bytes needed 82 to 84 s against the median host's 81, and 15.7 s against 15.8. They had slower machines. At 4 Mb/s, four of the last five ran on two machines that lost 39% and 47% to other tenants.
At 40 Mb/s, four of the last five ran on one machine that was 59% busy and lost 34%, and they were short of a processor for 12 to 20 s.

**What follows.** At the slower pace the hosts send, and the rest is a tail of slow machines. At 350 moves a second the machines are too busy to judge the coordination, since they serve 125 agents each.
But the first disk needs 8 s at either pace, although its data needs only 4.2 s and 0.8 s. So a large order begins slowly, and `disk show` waits meanwhile.

## The second table, after pulses

This build had [pulses](pulses.md), and lacked three small changes that came before 47bfdda3. **It ran on 32 machines for the agents in place of 16, so the gain is not all the product's.**
The third column had faults. Two machines, with 125 hosts, were cut off for 15 s. Another machine's 63 agents were killed for 10 s without closing their connections, and then the leader and its member of etcd for 15 s.
Those agents kept their data, so that tests no power cut of a drive. Its guests wrote half as much.

| | 4 Mb/s | 40 Mb/s | 4 Mb/s, with faults |
| --- | --- | --- | --- |
| the time; the limit, s | 84.3; 83.9 | 25.9; 16.8 | 103; 83.9 |
| **time over the limit** | **1.005** | **1.54** | **1.23** |
| the bytes sent, over those that the limit counts | 0.95 | 0.89 | 0.91 |
| *When half, 90% and the last of the hosts had got there, s* | | | |
| its first disk has left, as first seen | 4.2, 4.2, 4.2 | 5.5, 5.5, 6.5 | 4.7, 4.7, 4.7 |
| its last move is admitted | 72.9, 77.3, 77.3 | 19.5, 20.9, 24.8 | 69.4, 77.1, 90.7 |
| its last disk has left | 80.7, 83.9, 84.3 | 20.2, 21.8, 26.0 | 80.2, 86.5, 103.6 |
| the long tail, s | 0.4 | 4.2 | 17.1 |
| *Single requests: the median and the slowest 1%, ms* | | | |
| a handoff's pause, still understated | 123, 514 | 1.1, 455 | 45, 410 |
| `disk show` | 61, 463 | 31, 224 | 25, 6,765 |
| *What the hosts did up to the 90%* | | | |
| sending as fast as the link allows | 74.2% | 1.7% | 79.6% |
| copying, with only moves that say they wait for a turn | 0.1% | 60.8% | 3.1% |
| copying, limited by anything else or by nothing known | 0.1% | 6.7% | 3.4% |
| only catching up and handing over | 20.4% | 3.1% | 7.8% |
| waiting for an admission | 0 | 0.5% | 0.1% |
| not yet seen | 5.1% | 27.1% | 5.9% |
| *The machines up to the 90%* | | | |
| the agents': computing; taken by other tenants | 17 to 26%; 0 to 33% | 31 to 54%; 0 to 59% | |
| the leader; the busiest member of etcd, cores | 2.5; 0.8 | 2.8; 2.5 | |
| *What went wrong* | | | |
| standbys with a lag alert | 0 | 6 | 339, all with an end on a machine that had failed |
| the longest write of the median guest; of any, s | 0.7; 1.3 | 0.7; 1.5 | |
| disks that read back wrong, of 6,213 | 0 | 0 | 0 |

**Why the last were last.** At 40 Mb/s, all of the last five ran on the one machine that lost 59% to other tenants. With faults, all five had been cut off, and stood still for 13 to 14 s.

**What stands in the way.** At 40 Mb/s the median host ends after 20.2 s, although its bytes need 14.5 s. A disk then takes 0.8 s, which is less than the time between two reports, so the rig mostly sees the move that comes next.
It therefore cannot say where those 5.7 s go. Storing the order takes about 5 s at either pace, and the leader's machine was 78% busy. A real host's disks take minutes each, so this matters only for fleets of nearly empty disks.

After the leader had died, another led within 6.4 s and admitted a move within 7.9 s, against a target of 4 s. The 63 dead agents were one too few to count as one cause, so each raised `host_down`.

## 10,000 hosts

The same build had 10,000 light agents on four machines, with 200,000 disks and TLS. Two of the controllers' machines lost 20 to 39% to other tenants.

    tidewater-fleet light --controller A,B,C --authority CA --listen OWN_IP --first FIRST --hosts 1250 --data-mib 8    # twice on each
    tidewater-fleet among-light --controller A,B,C --store etcd://A,B,C --tls DIR --hosts 10000 --evacuate 300 --data-mib 8

At rest the fleet was calm. The leader used 2.0 cores and 3.1 GiB, and each follower 0.8 cores and 1.7 GiB.

**The evacuation collapsed.** It was accepted in 0.8 s, but its moves were all stored only after 33 s, and by then every host had counted as silent. Fewer than half were up at either later look.
After 175 s, against a limit of 34 s, 122 moves and all 1,582 standbys were left, and the run was stopped. A read from etcd took 64 ms at the median and 875 ms for the slowest 1%.

The agents had opened 1.1 million connections by then, or 112 each. The leader's profile had key exchanges in it, and 10% in `malloc`. The agents' machines spent over 40% of their time searching for free ports, which only a rig with one address for
2,500 hosts does. So a slow answer still makes more work. [Slow answers](slow-answers.md) says which requests gave their connections up, and ends that.

## Found on the way

- **Requests that take room are stored one at a time,** and a commit takes 15 ms here. So disks that name no host, or any disks under `--overcommit-max`, are made at 40 a second, and standbys are added no faster.
  Other disks are made at several hundred a second. An evacuation plans a whole round in one turn, and is not held up.
- **`pause_ms` was far too low for most moves,** which showed because no pause can be shorter than a commit. On one host the true pauses were 42 to 316 ms.
- After all 2,000 agents had been stopped and started together, every disk was served again within 15 s.
- In the second run all 6,213 disks with a guest read back right, with their standbys. The first run's were not all read back, because the agents were restarted during that check by mistake.
