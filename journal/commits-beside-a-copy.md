# Why a guest that commits slows down beside a copy, and what is left of the write path's gaps

Date: 2027-01-10. Status: two changes are in force, and the target for a move is missed. It follows [guests-beside-a-copy](guests-beside-a-copy.md) and [write-path-times](write-path-times.md).

Unless a figure says otherwise, it is from a quiet virtual machine with 32 cores, with TLS and vhost-user guests, in release builds without LTO. The two commits that begin with
"Try longer polling and other places" and "Try other policies for lanes" have the switches, and the probe that traces the scheduler and the block layer.

## Beside a copy

`life-commits` keeps about 0.45 of its rate, where 0.8 is wanted, and that hardly follows the copy's rate. We suspected that the guest's thread stops polling, or that a move applies each write at once. **Both guesses were wrong.**
A first pass gathers writes for 5 ms just as a standby does, and a thread that never stops polling gains nothing.

These are single runs with 4 to 6 GiB at 25 Gb/s, which took 1.12 to 1.24 times the wire limit unless the row says otherwise.

| variant | the guest's share |
| --- | --- |
| no change | 0.42, 0.48, 0.56; and 0.48 with the guest's two threads kept on four cores |
| no change, at 10 Gb/s; at 2 Gb/s | 0.51; 0.56, 0.60, 0.65 |
| polling for 600 µs; for 2 ms, with no trials and whatever else wants the core; the same without yielding | 0.51; 0.49, 0.45; 0.46 |
| the guest and the agent's thread on a core each; on one core | 0.42; 0.50 |
| the copy's threads at `SCHED_IDLE`; at `SCHED_BATCH` with slices of 20 ms | 0.38; 0.54 |
| the lanes of each host on two cores, for 1.56 times the wire limit | 0.60 |
| at 2 Gb/s, with 16 other cores kept busy | 0.71 |
| a spinning thread at `SCHED_IDLE` on every core, which also cuts the rate before the move to 0.4, and takes 1.5 times the wire limit | 0.94, 0.92 |
| **plain fio beside a plain TCP copy, with no Tidewater** | **0.14** |

The traces show where a commit's time goes. These are means, in µs.

| step | before | at 25 Gb/s | before | at 2 Gb/s |
| --- | --- | --- | --- | --- |
| the log's write, inside the block layer | 77 | 147 | 59 | 97 |
| until the kernel issues the flush | 28 | 65 | 23 | 27 |
| the flush | 49 | 75 | 39 | 56 |
| until the next write: the kernel's completion, the agent, and the guest | 185 | 330 | 155 | 281 |

**Every step grows, including the three in which the agent takes no part.** On these drives a commit passes through five of the kernel's threads and the guest's, with about ten wake-ups. Before the move nearly all of those find an idle core, and take 35 to 45 µs.
During it the kernel often wakes them on a core that the copy is using, although over twenty are idle, and it does not preempt its own code. The guest's thread then waited behind a lane 1.5 times for each commit, for 110 µs a time.
At 2 Gb/s there are no lanes, and it waited behind the stream's threads 0.3 times, for 95 to 190 µs. The copy's reads then also share the drive's one worker with the guest.

That kernel is set to pack threads on few virtual processors while the machine is mostly idle. We take that to be why the cost looks fixed: a slower copy uses fewer cores, and the guest is still put on those.
On a busy machine the same guest kept 0.95 at 2 Gb/s, 0.74 at 10 and 0.85 at 12. The setting itself was not changed, so this is inferred and not proved. With 16 cores kept busy at 25 Gb/s the guest was no longer put behind lanes,
but each wake-up of an idle core then took 100 µs, and it kept about a third in the trace.

An agent cannot place the kernel's threads, so no variant was kept. A real drive needs none of those threads, and **the share on one has not been measured.**

PostgreSQL kept 0.47 with one client and 0.58 with eight, and 0.73 and 0.87 at 1 Gb/s. Longer polling made that 0.28 and 0.52. Its rig adds nbdfuse and a second loop device to each commit's wake-ups, and its moves
are held until they are ready, so the figure includes some time of [strict mirroring](strict-mirroring.md).

## A flush's result needs no interrupt

A flush runs on a small ring that [records its result](bugs/volume-6-kill-during-failing-sync.md). The kernel interrupted the agent's thread to have that posted, and a trace had 69 µs between the flush's end and the guest's interrupt.
The ring now leaves that to the thread's next system call, which a polling thread makes every 10 µs. A thread that sleeps is woken as before, and one that is killed posts the result on its way out.

These are commits a second in three rounds of 2 s. QEMU made 4,399, 4,765 and 4,386.

| | no replica | into holes | async standby | sync standby |
| --- | --- | --- | --- | --- |
| before | 4,096; 4,185; 3,852 | 2,814; 3,027; 3,063 | 3,973; 4,117; 3,752 | 2,146; 2,167; 2,053 |
| **no interrupt** | 4,998; 4,884; 4,394 | 3,591; 3,350; 3,330 | 4,211; 4,232; 4,608 | 2,156; 2,220; 1,968 |
| and polling for 400 µs, with no trials | 5,044; 4,611; 4,948 | 3,284; 3,190; 3,302 | 5,159; 4,430; 4,222 | 2,309; 1,962; 2,321 |
| and applying every 25 ms | 5,365; 4,846; 4,802 | 3,819; 3,082; 3,435 | 5,021; 4,443; 4,911 | |

Only the first change is clearly outside the noise, and only it was kept.

## A lone disk's writes wait for their flush

The guests of `life-thin` caused 0.30 syncs for each write before the order, where 7fea7fea had 0.14. They flush after 4 to 20 writes, which is every 11 to 15 ms, and so their disks get a log.
That log took a record every 5 ms, and each record got a receipt. With no peer, nobody needs an unflushed write so soon. It now waits for its flush, or for 50 ms.

That gave 0.155, in one pair of runs on a busy machine. With only those guests, three pairs on twelve cores gave 0.32 without the change and 0.17 with it, and the same slowest 1% of writes.
On an overloaded machine, where the guests missed their rates, one pair gave the opposite, 0.16 and 0.57, which was not explained. What remains is one record and one receipt for each flush, and the guest waits only for the record.

## The targets that are still missed

| figure | target | now | what the profile shows |
| --- | --- | --- | --- |
| a committing guest's share during a move | 0.8 | about 0.45 | See above. |
| commits over QEMU's on a fast drive, with no, an async and a sync standby | 1.4, 1.3, 0.7 | 1.11, 0.96, 0.49 | The loop device and the waking of the guest [alone allow](write-path-times.md#one-commit-on-229de482) 1.2, 1.2 and 0.63. |
| commits into holes, over the others | 0.8 | 0.69 | The 2 s of the benchmark are those in which a new disk of 2 TiB marks all 256 parts of its map of holes. On a busy machine a commit then cost 1.23 syncs and 58 KiB. Over 8 s it cost 1.04 and 25 KiB, and was no slower than into written blocks. |
| writes at depth 32 with no replica, over 7fea7fea's | 1.7 | 1.17, not timed again | The guest's thread never waits. It spends 41% in the kernel, of which 17 points wake the device's worker and the guest, 9% allocating and 7% copying. The checksums' lookups take 6%, and nothing else more than 2%. |

Commits with a flush of 1 ms, and large writes with a sync standby, were not timed again. [Their profiles](write-path-times.md) still apply.
