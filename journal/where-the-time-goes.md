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
| a handoff's pause | 1.6, 736 | 7.2, 1,254 |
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

## Found on the way

- **Requests that take room are stored one at a time,** and a commit takes 15 ms here. So disks that name no host, or any disks under `--overcommit-max`, are made at 40 a second, and standbys are added no faster.
  Other disks are made at several hundred a second. An evacuation plans a whole round in one turn, and is not held up.
- After all 2,000 agents had been stopped and started together, every disk was served again within 15 s.
- In the second run all 6,213 disks with a guest read back right, with their standbys. The first run's were not all read back, because the agents were restarted during that check by mistake.
