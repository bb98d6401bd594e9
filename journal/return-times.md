# Where a return's time goes

Date: 2027-01-10. Status: current. [audits.md](audits.md) has the design.

## The table

`tidewater-bench return` ran on a quiet machine of 32 cores, with TLS, 25 Gb/s, drives in memory that have one worker each, and guests that each wrote 8 MB/s at random. Before a return, 2% of the data had changed.
"Before" is 229de482, and "after" is d427c4c9. Columns with three times alternated the two. The others are single runs. The limit is a plain read of all the data on the home's drives, timed in the same run. For a protected host it is an eighth of that.

| | no record, before | no record, after | thin, before | thin, after | three drives | thin, no record | 2 × 2 TiB | protected | prepared |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| data, GiB | 6 | 6 | 4.8 | 4.8 | 12 | 4.8 | 4 | 14.4 | 14.4 |
| time, s | 9.4, 10.1, 11.0 | 2.81, 3.05, 3.06 | 2.73, 3.09, 12.7 | 2.16, 2.26, 2.56 | 1.41 | 4.75 | 3.53 | 1.03 | 0.11 |
| the limit, s | 1.11 | 1.11 | 0.86 | 0.87 | 0.90 | 0.86 | 0.65 | 0.33 | 0 |
| a full copy, s | 2.08 | 2.08 | 1.67 | 1.67 | 4.17 | 1.67 | 1.39 | 5.0 | 5.0 |
| the first disk is handed over, s | 9.0 | 2.3 | 3.04 | 2.20 | 1.32 | 3.3 | 3.46 | 0.70 | 0.04 |
| half are | 9.2 | 2.9 | 3.05 | 2.23 | 1.36 | 3.6 | 3.46 | 0.76 | 0.05 |
| the last is | 10.1 | 3.0 | 3.07 | 2.25 | 1.38 | 4.7 | 3.51 | 0.81 | 0.09 |
| the destinations read, over the data | 1.056 | 1.006 | 1.035 | 1.010 | 1.004 | 1.009 | 1.012 | 1.13 | 0.007 |
| the owners read | 1.05 | 1.03 | 0.019 | 0.019 | 0.020 | 1.06 | 0.020 | 0.003 | 0 |
| sent | 0.099 | 0.046 | 0.048 | 0.040 | 0.025 | 0.068 | 0.027 | 0.109 | 0.004 |
| the home's syncs | 25,376 | 1,893 | 572 | 494 | 516 | 2,848 | 1,257 | 1,458 | 244 |
| its requests, thousands | 332 | 122 | 100 | 59 | 90 | 113 | 90 | 17 | 1 |
| its drives have a request, share of the time | 0.83 | 0.92 | 0.90 | 0.92 | 0.87 | 0.85 | 0.65 | 0.57 | 0.39 |
| all agents' CPU, s for each GiB | 7.3 | 3.1 | 4.5 | 3.1 | 0.6 | 7.6 | 2.9 | 0.8 | 0.1 |
| the longest stall of a guest, ms | 24 | 20 | 22 | 20 | 20 | 142 | 11 | 37 | 24 |

Rows below the first three are from the median run. The run of 12.7 s lost processors to another tenant. Every guest kept at least 0.99 of its rate. With six or eight disks, the 90% is the last.
A dense return to one drive ran only on 12 cores of a busy machine: 1.07 to 1.15 s for 4.8 GiB, which is 1.6 to 1.7 times its plain read, and no better than before.

| target | result |
| --- | --- |
| 1.15 of the plain read, with a record | missed: 1.6 dense, 2.6 thin |
| 0.4 of a copy, with three drives | met: 0.34 |
| 1.15 of the plain read, comparing in full | missed: 2.8, from 9.1 |
| 0.2 of a copy, for a protected host | 0.16 by the last commit, and 0.21 until the rig had seen it |
| 0.05, after a preparation | met: 0.023 |
| 1.2 of a rollout's reboots, sending under a tenth | missed: 1.52, sending 1% |

Those that are met or nearly met had larger disks than before, and were not run with the earlier build. The fixed costs are about 0.1 s to take the images over, and as much for the handoffs.

**Why the last were last.** An audit's disks share the drive equally, so all end together, and there is no tail. A comparison's moves take turns at their sources.

**2 TiB.** What is read and sent follows the data and the changes. It is the same for 4 GiB of data in 4 TiB of disks as for 12 GiB of full ones. No full disk of 2 TiB was run.

## What each change gained

These are from 12 cores of a busy machine, one run each, so only the counts are firm.

| change | gain |
| --- | --- |
| Compare frames ahead of their turn. | Alone it gained a tenth ([audits.md](audits.md#wrong-guesses)). |
| Sync kept blocks only before one is overwritten, or a checkpoint covers it. Take them from what was read. | 25,000 syncs became 1,900, and the reads fell from 1.056 to 1.006. |
| Hash sixteen blocks at once. | Hashing takes 0.15 s for each GiB and side. It was timed only together with the two above, which took 4.8 GiB to 3.2 to 3.9 s. |
| Find an inspection's extents in parallel, with one read of the table for each slice. | A thin return of 3.6 GiB went from 1.8 and 2.5 s to 1.5 s. |
| Pass over the extents that the stream has just written. | 59,000 requests became 40,000. The time stayed the same. |
| Let the reading threads go from job to job by themselves, and keep the file of kept blocks open. | No gain was shown: 2.7, 3.5 and 4.7 s for a comparison, and 1.5 to 1.8 s for a thin return. |

The guess behind the last one was that a stream's thread, blocked on a guest's write, left the drive idle. Progress had been 1 GB/s under such writes. It stays because no stream can now hold up another's reading.

## What stands in the way

- **The changes are small writes.** Two percent of the data is 37,000 requests of 4 KiB beside 5,000 reads, and the drive has a request for nine tenths of the time. If the plain read is subtracted, a write costs 11 µs on a dense image. That alone is half of the read, so 1.15 is out of reach for this workload.
- **A comparison writes each change twice,** since it first keeps the old block at its own offset. Writing those back took a fifth of the reading threads' and helpers' processor time. A packed file would end that, but operators read this one with `dd`.
- **On a thin image each change allocates a block.** ext4 does that under the inode's lock, and the kernel's workers spent 1.6 s of processor on it in a return of 1.8 s. The inspections ended about 0.4 s before the audits passed, and nothing has shown why.

## What a record costs

Three guests wrote as fast as they could over NBD for 4 s, in two runs each (`return-busy.json`).

| MB/s | with a record | without |
| --- | --- | --- |
| 4 KiB at depth 32 | 221, 208 | 201, 173 |
| commits of 8 KiB | 15.6, 16.1 | 15.5, 13.3 |
| 1 MiB in sequence | 1,724, 1,594 | 1,634, 1,479 |
| their return, s | 2.6, 2.4 | 4.3, 4.8 |
| the longest stall in it, ms | 583, 573 | 62, 85 |

No cost showed, and the return takes half as long, so the default stays at an hour. NBD may have hidden a cost for large writes: over vhost-user an untracked guest is [four times as fast](write-path-times.md) as one with an asynchronous standby. The stall is unexplained.

## Rollouts

A rollout with `--return` now keeps records, and one with `--keep-standbys` audits the standbys of its next hosts ahead. The leader alone remembers those audits, so a new one only repeats them. Having the owner remember them would have needed a new field in the task, and gained nothing else.
A preparation needs no audit. It must make a full copy in any case, for a new owner or a new standby, and it makes that ahead.

`tidewater-fleet rollout run lab/workloads/fleet-protected.json --canary 0 --max-down 2` took 38.2 s in one run, for 25.2 s of reboots, and sent 16.5 MiB of 1,536. Its links are slow, so its audits cost next to nothing.
Hosts waited 8.7 s for standbys whose own hosts were out, since four of twelve are out at once. The scheduler's best model takes 34.7 s. Its dry run said 93 s.
For 64 hosts of 22 TB at 25 Gb/s, the model takes 1.7 to 2.0 times the reboots. It reads 4 GB/s a host, hands each disk over 1.5 times, and knows nothing of audits made ahead.
