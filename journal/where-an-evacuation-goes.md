# Where an evacuation's time goes

Date: 2027-01-10. Status: a measurement.

    tidewater-bench evacuate WORKLOAD --tls --guests vhost --lane-workers --guest-cores 4 --only tidewater --no-machine-limit --breakdown

One source and one destination share a virtual machine, with drives in memory and a link of 25 Gb/s. Those drives bound the size at 6 to 9 GiB. `life-host` and `life-random` had `--scale 0.25`. Each column is one run.
To shorten the setup, the agents computed their imports' checksums without resting.

## The limit

The *wire limit* is the disks' first contents at 99% of the link. It is too low in two ways. The rig's packets have 1,500 bytes and its caps count their headers, so TCP carries 95.6%. Guests also fill holes before their disks leave.
The *exact limit* is what the sources' images hold at their handoffs, at 95.6% of the link. It is 3.5% to 9% higher. Neither counts blocks that are written again, which were 1% to 12% of the data. The benchmark reports both.

## Before

These two are of 229de482, on twelve cores of a busy machine. The other columns are from a quiet machine of 32 cores, after the first two changes of [scattered-disks](scattered-disks.md), which do not concern dense disks.

| | `host:5`, before | `life-thin`, before | `host:5` | `life-thin` | `life-host` | `life-random` |
| --- | --- | --- | --- | --- | --- | --- |
| seconds | 10.8 | 5.17 | 4.36 | 4.56 | 2.73 | 5.08 |
| over the wire limit; the exact limit | 3.90; 3.69 | 1.70; 1.56 | 1.57; 1.49 | 1.50; 1.38 | 1.31; 1.27 | 1.83; 1.77 |
| half, 90% and all had their turn, s | 1.88, 5.33, 5.33 | 3.58, 4.45, 4.59 | 0.14, 3.72, 3.72 | 3.24, 4.05, 4.18 | 1.06, 2.12, 2.32 | 0.02 |
| had caught up | 5.05, 10.8, 10.8 | 3.95, 5.00, 5.10 | 3.01, 4.32, 4.32 | 3.56, 4.38, 4.51 | 1.44, 2.49, 2.68 | 4.94 |
| were handed over | 5.08, 10.8, 10.8 | 3.99, 5.10, 5.13 | 3.03, 4.34, 4.34 | 3.60, 4.40, 4.53 | 1.48, 2.53, 2.70 | 5.05 |
| the link's use in each quarter, % | 46, 56, 5, 2 | 51, 57, 86, 68 | 61, 68, 64, 78 | 58, 65, 89, 84 | 66, 89, 89, 87 | 86, 72, 65, 37 |
| sending lanes: computing, without a core | 0.8, 0.7 | 1.7, 1.9 | 2.7, 1.3 | 2.6, 1.2 | 2.7, 0.8 | 2.1, 0.6 |
| waiting for the drive, their turn, the link | 0.2, 0.2, 0.2 | 0.6, 0.7, 1.0 | 1.8, 1.9, 0.4 | 1.6, 3.9, 0.9 | 1.1, 0.9, 0.8 | 0.8, 0.3, 1.4 |
| receiving lanes: computing, without a core | 3.1, 1.0 | 1.9, 2.4 | 2.7, 1.4 | 2.6, 1.4 | 2.7, 0.9 | 2.4, 1.0 |
| waiting for the drive, another thread | 2.1, 1.2 | 1.4, 1.3 | 2.7, 1.4 | 0.8, 0.5 | 2.0, 0.2 | 2.2, 0.5 |
| handoffs: median, longest, ms | 13, 18 | 10, 19 | 7, 13 | 11, 17 | 13, 19 | 11 |

The rows about lanes are mean numbers of threads. The other lanes had no work.

- **`host:5` had a tail.** Its last disk had the most pieces, and the destination was busy searching for data.
- **Then no host had a tail, but their links were a third empty.** In `life-thin` more sending lanes waited for their turn on the drive than did anything else, while later moves were kept off it.
- **`life-random` slows as its pass advances,** because ever more of its 73,000 writes a second land behind the pass. The source's tracker computed for 80% of the time.

## After

These are of d29cdfbe, on a quiet machine of the same kind.

| | `host:5` | `host:6` | `life-thin` | `life-host` | `life-random` |
| --- | --- | --- | --- | --- | --- |
| seconds | 3.64 | 3.69 | 4.22 | 2.58 | 4.38 |
| over the wire limit; the exact limit | 1.31; 1.24 | 1.33; 1.27 | 1.39; 1.28 | 1.24; 1.20 | 1.58; 1.52 |
| half, 90% and all had their turn, s | 0.14, 3.07, 3.07 | 0.49, 2.51, 2.90 | 2.99, 3.75, 3.87 | 0.90, 1.94, 2.12 | 0.02 |
| had caught up | 2.63, 3.59, 3.59 | 1.11, 3.06, 3.65 | 3.34, 4.10, 4.17 | 1.33, 2.36, 2.51 | 4.13 |
| were handed over | 2.67, 3.61, 3.61 | 1.15, 3.09, 3.66 | 3.38, 4.14, 4.19 | 1.40, 2.41, 2.54 | 4.35 |
| the link's use in each quarter, % | 62, 94, 86, 83 | 70, 90, 93, 67 | 59, 75, 95, 89 | 83, 95, 93, 81 | 86, 85, 71, 44 |
| sending lanes: computing, without a core | 3.1, 1.5 | 3.1, 1.2 | 2.9, 1.2 | 3.8, 1.2 | 2.2, 0.5 |
| waiting for the drive, their turn, the link | 2.3, 1.7, 2.0 | 1.1, 0.9, 2.2 | 2.3, 1.5, 1.9 | 1.7, 2.1, 2.0 | 0.7, 0.4, 1.7 |
| receiving lanes: computing, without a core | 3.2, 1.7 | 3.0, 1.5 | 2.9, 1.4 | 3.4, 1.2 | 2.3, 0.8 |
| waiting for the drive, another thread | 2.9, 1.6 | 4.4, 1.2 | 1.3, 1.0 | 3.6, 0.7 | 1.5, 0.3 |
| handoffs: median, longest, ms | 9, 12 | 11, 14 | 10, 24 | 16, 25 | 11 |

The machine's host withheld 3.9 s of processor time from that run of `life-host`. In all five, the last disks were last because their turn came last.

Three hosts that nothing had been tried on alternated with 229de482, once each. `host:11` went from 2.05 to 1.31, `host:12` from 1.60 to 1.18, and `host:13` from 1.74 to 1.28.

## What stands in the way

- **An order costs 0.12 s,** for its commit, its connections and its last handoff. One idle disk takes 1.04 times the exact limit for that reason alone, and it would not show at a real size.
- **Guests that fill holes slow their own disks' copies.** In the first third of `life-thin` the link is 57% full, with one or two such disks under way, at 590 and 990 MB/s. Each allocation on ext4 waits for the file's reads, and makes the next ones wait.
  No third move is admitted, because the planner judges a rate only after 1.5 s. Counting a guest's new pieces as scatter would admit one at once. That has not been tried.
- **One file takes about 20,000 pieces a second.** A host with little but one scattered disk cannot fill its link.
- **`life-random` still falls to half of the link** once most of its writes are mirrored. The source's tracker computes for 77% of the time, and its guest's thread for 93%. A tenth of its data is sent twice.
- **A lane waits for a core a third of the time that it is ready to run,** although 32 are mostly idle. A GiB costs 2.2 CPU seconds for an idle disk, and about 3.8 on these hosts.
- **At 100 Gb/s the rig is the limit.** One drive took 2.16 s, which is 3.0 times the exact limit, and a plain TCP copy without TLS took 2.30 s. Three drives took 2.30 s, or 2.3 times that limit, against 1.86 s for the plain copy.
  With three, 14 lanes computed and 12 more waited for a core.
- **The drive with flushes of 1 ms serves one request at a time,** and carries 28% of the link even for one idle, full disk. `life-thin` at half its size took 7.1 times the exact limit there, which is 1.9 times as long for each byte.
  Its worst guest kept 0.11 of its rate and stalled for 0.58 s, and a handoff took 245 ms. That was before the last two changes, and nothing was done about it.

## Against the last release

`life-thin` ran three times with 7fea7fea and with 4a92fea3, in turns on a quiet machine of 32 cores, with TLS and vhost-user guests.

| | 7fea7fea | 4a92fea3 |
| --- | --- | --- |
| time over the exact limit | 3.96, 4.04, 3.98 | 1.38, 1.24, 1.29 |
| the worst guest's share in its worst 2 s | 0.99, 0.99, 0.97 | 0.97, 0.96, 0.98 |
| the longest handoff, ms | 13, 14, 61 | 25, 42, 38 |
| syncs for each write before the order | 0.14, 0.13, 0.16 | 0.30, 0.30, 0.30 |

The last row was worse, and [has since been mended](commits-beside-a-copy.md#a-lone-disks-writes-wait-for-their-flush).

Later runs of 93bec039 had 0.16 for both.

## The final runs

These are of 93bec039 with the changes of dfe1e869, one run each, with the registry on the machine's own disk. [crowded-drives](crowded-drives.md) has those changes, and the steps of a handoff.

| | `life-thin` | `life-host` | `life-random` | `host:21` | `host:22` | `host:23` |
| --- | --- | --- | --- | --- | --- | --- |
| seconds | 3.99 | 2.70 | 4.01 | 3.79 | 3.58 | 3.96 |
| over the wire limit; the exact limit | 1.31; 1.20 | 1.30; 1.25 | 1.44; 1.40 | 1.37; 1.27 | 1.29; 1.23 | 1.43; 1.32 |
| half and all had their turn, s | 2.69, 3.63 | 1.02, 2.27 | 0.02 | 0.51, 3.51 | 1.36, 3.16 | 0.38, 2.09 |
| were handed over | 3.24, 3.97 | 1.45, 2.67 | 3.98 | 2.26, 3.77 | 1.91, 3.55 | 3.03, 3.94 |
| the link's use in each quarter, % | 74, 92, 88, 83 | 73, 88, 89, 86 | 92, 89, 71, 60 | 59, 76, 96, 88 | 78, 88, 89, 75 | 71, 92, 92, 50 |
| sending lanes: computing, without a core | 3.3, 1.5 | 3.0, 1.0 | 2.2, 0.6 | 2.8, 1.4 | 3.0, 1.1 | 2.7, 1.2 |
| waiting for the drive, their turn, the link | 2.5, 3.7, 2.7 | 1.1, 1.1, 2.8 | 0.9, 0.3, 2.1 | 1.1, 0.7, 2.8 | 1.0, 0.3, 1.8 | 1.5, 0.4, 2.5 |
| receiving lanes: computing, without a core | 3.6, 1.7 | 2.9, 1.2 | 2.2, 0.8 | 2.7, 1.7 | 2.8, 1.3 | 3.0, 1.5 |
| waiting for the drive, another thread | 1.7, 5.8 | 2.0, 3.4 | 1.5, 0.2 | 5.6, 1.7 | 2.5, 1.2 | 2.0, 7.0 |
| handoffs: median, longest, ms | 13, 20 | 12, 22 | 8 | 10, 16 | 13, 39 | 10, 15 |
| processor time that the machine's host withheld, s | 2.2 | 0.6 | 0.0 | 0.0 | 0.2 | 2.7 |

The middle of each run fills about 90% of the link, and lanes still wait for a core a third of the time that they are ready. The rest is the order's first and last 0.2 s, and three hosts' own dips. `host:21` has one in its second second, with its receiving lanes waiting for the drive, and the cause was not found. `host:23` and `life-random` have tails.

Serving, PostgreSQL and returns ran on this build too, but a fault in the script that printed the rows lost their figures. Only `life-thin`, `life-host` and `life-random` alternated with another build, which was 93bec039, twice each.
7fea7fea alternated with 2edb547e, whose data path is that of 93bec039. There `life-commits` took 1.10 twice on an undisturbed machine, and its guest kept 0.40 and 0.42. A third pair of `life-thin` lost 32 and 62 s of processor time, and took 3.3 against 7.0.
