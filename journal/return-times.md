# Where a return's time goes

Date: 2027-01-10. Status: current. [audits.md](audits.md) has the design. The first two sections are the newest.

## Inspections starved the stream

A return with a record held a guest that wrote flat out for 0.53 to 0.60 s in every run. That is the time after which a silent peer stops slowing its guest, which pointed at the destination.
A thread that has a request on a drive waits for room before it adds another, but any thread may have one. Four inspecting threads with 1 MiB each keep a queue of 2 MiB full for good. So the stream's own thread made one write of 4 KiB at a time,
each behind 4 MiB of reads, and acknowledged its batch when it had made thousands. Frames on lanes were not held in this way.

Writes may now have half of the queue whatever the reads have (`volume/drive_queue/mod.rs`). `small_writes_go_many_at_once_while_inspections_fill_the_queue` counts 128 writes where there was one.

These runs were on a quiet machine of 32 cores, as below. "Before" is b108e9c6 and "after" is 642a0079, in turns. The commit "Try other threads, shares and batches for returns, and a packed file of kept blocks" has the switches and the script.
The benchmark now brings its disks home by a move, so their images are laid out as a copy's are, and the times differ a little from those of the older table.

| | before | after | over the plain read | over the wire limit |
| --- | --- | --- | --- | --- |
| dense, 6 GiB, s | 1.73, 1.78, 2.11 | 1.73, 1.54, 1.91 | 1.42, 1.36, 1.55 | 0.74 to 0.92 |
| thin, 4.8 GiB, s | 2.81, 2.33, 3.09 | 2.30, 2.21, 2.40 | 2.30, 2.15, 2.31 | 1.32 to 1.44 |
| no record, 6 GiB, s | 3.06, 3.24, 3.45 | 2.65, 3.01, 3.12 | 2.52, 2.45, 2.81 | 1.27 to 1.50 |
| three drives, 12 GiB, s | | 1.46 | 1.40 | 0.35 |
| a protected host, 14.4 GiB, s | | 1.02, and 0.79 by its last commit | | 0.205, and 0.16 |
| guests that write flat out: the longest stall, ms | 601, 532, 536 | 34, 66, 28 | | |
| their return, s | 4.17, 5.07, 4.27 | 4.44, 5.03, 4.56 | | |

The dense disks' gain is within the spread of the runs. The wire limit is not what a copy takes here. With `--emptied`, which makes the return a full copy, the thin disks took 4.40 s in one run, and the dense ones 2.34, 2.44 and 2.40 s beside a neighbour.
**So a thin return takes about half as long as copying everything, and a full comparison still takes a quarter longer.** It sends a twentieth of the data, so it wins on slower links.

| one change, in one run each | result | kept |
| --- | --- | --- |
| Without the writes' share | The stall was 1,020 ms, and 530 ms without the next change too. | the share is |
| At most 512 pieces between two acknowledgements | The first guess was that both were needed. Without it the stall was 60 ms, against 66. | no; it is in "after" |
| Eight reading threads, not four | Thin: 2.30 s against 2.56. They wait for the locks of images whose holes are being filled. | on a drive without guests |
| Sixteen | Thin: 2.18 against 2.21. No record: 2.97 against 3.12. | no |
| No write on the stream's own thread | Thin: 2.26 against 2.40. | no; it adds a change of thread to each mirrored write |
| Frames of hashes for 2 MiB, and no turns at the source | No record: 2.77 against 3.01. | no; its effect on guests was not measured |
| Kept blocks packed in their file | No record: 2.23 against 2.65, with 75,000 requests in place of 124,000. | no; it needs another form of `replaced-stale.*`, which operators and earlier releases use by offset |

**Why 1.15 is still missed.** The home's drive has a request for 0.90 to 0.96 of the time, and one thread serves it. Beyond the plain read it takes about 57,000 small writes in a thin return, and 120,000 requests in a comparison, two fifths of them for kept blocks.
Taking the images over and handing the disks over add about 0.1 s each. In a profile of a thin return on a busy machine, whose owners also lacked many checksums, the kernel's workers, which serve the drives and fill the holes, took a quarter of twelve cores, and the inspections' own threads 6%.
The packed file is the largest gain that is known, and would bring a comparison level with a copy.

**Guests on the host that reads.** With `--neighbour`, a guest that makes one read at a time kept 0.28, 0.27 and 0.30 of its rate beside a return, and 0.22, 0.16 and 0.24 beside a full copy. Beside a full comparison it kept 0.25, in one run.
With three, two and one reading threads in place of four it kept 0.39, 0.40 and 0.47, and the return took 1.2, 1.4 and 1.5 times as long. No neighbour was measured beside a standby's audit, which uses the same threads.

## What shows each claim

S is `lab/simulation/tests/old_blocks.rs`, and A is the acceptance tests' `old_blocks.rs`. Each test there runs for a disk that returns, and for a standby that does.

| claim | tests |
| --- | --- |
| A bit flips. | S: `a_bit_that_flips_or_is_edited_in_data_or_in_a_hole_does_not_come_back`, `a_bit_that_flips_after_the_image_was_taken_over_does_not_come_back`. A: `a_bit_that_flips_in_the_old_image_does_not_come_back` |
| The same before a handoff to a standby. | `a_flipped_bit_or_a_bad_sector_fails_it_in_data_and_in_a_hole` in the simulation. `an_evacuation_does_not_hand_a_disk_to_a_damaged_standby` and `a_promotion_beside_a_sound_owner_finds_the_standbys_damage` in the acceptance tests |
| An image is edited. | S: the first above, and `an_edit_that_keeps_its_blocks_checksum_does_not_come_back` |
| An image is put back. | S: `an_image_or_a_device_that_is_put_back_brings_no_old_block`. A: `an_older_image_that_is_put_back_brings_no_old_block` |
| An overwrite has the old checksum. | S: `an_overwrite_that_keeps_its_blocks_checksum_is_sent`. A: `an_overwrite_that_keeps_its_checksum_comes_back_although_its_owner_was_killed` |
| The power fails on either side, at each step. | S: `the_power_may_fail_at_each_step_of_a_retirement`, `the_power_may_fail_on_either_side_at_each_step_of_a_return_to_a_damaged_image`. The second draws the side for each step and seed. |
| The disk moves again first. | S: `a_disk_that_has_moved_on_brings_back_the_changes_of_both_owners`, `only_the_changes_are_read_although_both_hosts_lose_power_and_the_disk_moves_on` |
| It grows, and is trimmed. | S: `a_disk_that_has_grown_and_been_trimmed_comes_back_as_it_is` |
| The registry is restored. | A: `a_registry_from_an_earlier_absence_brings_no_old_block` |
| 2 TiB behaves alike. | `what_a_return_reads_and_sends_follows_its_data_and_its_changes_even_at_2_tib` in the acceptance tests' `returns.rs`, which counted the bytes below. No *full* disk of 2 TiB was run. |
| Guests keep as much as beside a copy. | The runs above, and `fewer_threads_read_a_drive_while_a_guest_has_a_request_on_it` |

| disk | data | changed | the owner read | the old host read | sent |
| --- | --- | --- | --- | --- | --- |
| 32 MiB | 33,554,432 | 524,288 | 540,672 | 33,837,056 | 528,159 |
| 2 TiB | 33,554,432 | 524,288 | 524,288 | 33,820,672 | 528,075 |
| 2 TiB | 67,108,864 | 1,048,576 | 1,097,728 | 67,424,256 | 1,055,765 |

## The older table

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
- **On a thin image each change allocates a block.** ext4 does that under the inode's lock, and the kernel's workers spent 1.6 s of processor on it in a return of 1.8 s. The inspections ended about 0.4 s before the audits passed. Since the stream's writes have had their share, a log has shown a few milliseconds.

## What a record costs

Three guests wrote as fast as they could over NBD for 4 s, in two runs each (`return-busy.json`).

| MB/s | with a record | without |
| --- | --- | --- |
| 4 KiB at depth 32 | 221, 208 | 201, 173 |
| commits of 8 KiB | 15.6, 16.1 | 15.5, 13.3 |
| 1 MiB in sequence | 1,724, 1,594 | 1,634, 1,479 |
| their return, s | 2.6, 2.4 | 4.3, 4.8 |
| the longest stall in it, ms | 583, 573 | 62, 85 |

No cost showed, and the return takes half as long, so the default stays at an hour. NBD may have hidden a cost for large writes: over vhost-user an untracked guest is [four times as fast](write-path-times.md) as one with an asynchronous standby. The stall [has been fixed](#inspections-starved-the-stream).

## Rollouts

A rollout with `--return` now keeps records, and one with `--keep-standbys` audits the standbys of its next hosts ahead. The leader alone remembers those audits, so a new one only repeats them. Having the owner remember them would have needed a new field in the task, and gained nothing else.
A preparation needs no audit. It must make a full copy in any case, for a new owner or a new standby, and it makes that ahead.

`tidewater-fleet rollout run lab/workloads/fleet-protected.json --canary 0 --max-down 2` took 38.2 s in one run, for 25.2 s of reboots, and sent 16.5 MiB of 1,536. Its links are slow, so its audits cost next to nothing.
Hosts waited 8.7 s for standbys whose own hosts were out, since four of twelve are out at once. The scheduler's best model takes 34.7 s. Its dry run said 93 s.
Fixed costs are not the cause. With reboots four times as long, on a machine with a load of 300, the controller's log showed 151 s for 101 s of reboots, which is 1.5 again. That run was ended before its final check of the data.
Each host there has standbys on eight of the other eleven, so it is nearly always emptied only once a host that is down has come back, and the last host rebooted alone. The scheduler was not changed, and no larger fleet was run.
For 64 hosts of 22 TB at 25 Gb/s, the model takes 1.7 to 2.0 times the reboots. It reads 4 GB/s a host, hands each disk over 1.5 times, and knows nothing of audits made ahead.
