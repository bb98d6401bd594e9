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
