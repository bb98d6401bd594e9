# Measurements of earlier versions

Date: 2027-01-05, extended on 2027-01-08. Status: superseded by [docs/performance.md](../docs/performance.md), which has the current figures.

## Up to 14f354d1

This was the page on performance until every image became the agent's own, and its "now" means that time. The README then also gave 0.03 of the wire limit for a return,
which was true only before returns compared the whole disk. [evacuations-measured-again](evacuations-measured-again.md) has the runs that came next.

The figure that matters is an evacuation's time over its *wire limit*, which is the time to send the data once at the link's full speed. Unless a section says otherwise,
links carry 25 Gb/s, every connection uses TLS, guests use vhost-user-blk, and each host has its own drive in memory. Every byte was checked after each run, and none was wrong.
Cells read "median (worst)" of three runs, and a figure that misses its target is in bold. [lab/README.md](../lab/README.md) explains the workloads and how to repeat them.

All hosts ran on one virtual machine of 32 cores. There were two kinds, and **the processor matters**, because a drive in memory is itself made of processor time.
On Zen 5 those drives have room to spare. On Zen 3, a busy guest and a copy at 25 Gb/s together saturate them. No real drive or network card has been measured.

Since these figures were taken, a write is staged on another thread if its disk has a sync standby, or has any replica and shares its guest's thread.
[The journal](bugs/exports-11-blocked-staging-keeps-promoted-guest.md) has what that costs.

### What the fixes for correctness have cost

Every other figure in this part is from before the review of 7da652d4. These runs compare that commit with 031f2ba3, in alternation, with no ballast, on an EPYC with 32 cores. The return has half of the full
size, and the others a fifth. Cells read "median (range)" of three runs. Bold marks a cost whose ranges do not overlap.

| figure | 7da652d4 | 031f2ba3 |
| --- | --- | --- |
| `life-idle`: time over the wire limit | 1.12 (1.10 to 1.12) | **1.99** (1.86 to 2.05) |
| `life-random`: time over the wire limit | 1.50 (1.40 to 1.63) | **2.36** (2.33 to 2.40) |
| `life-commits`: time over the wire limit | 1.44 (1.37 to 1.51) | **2.13** (2.03 to 2.29) |
| `life-random`: the guest's share of its earlier rate during the move | 0.99 (0.99 to 1.00) | 0.99 (0.98 to 0.99) |
| `life-commits`: the guest's share during the move | 0.32 (0.27 to 0.34) | **0.15** (0.13 to 0.16) |
| `life-commits`: syncs for each write during the move | 1.02 (1.02 to 1.02) | **2.00** (1.97 to 2.01) |
| `life-idle`: handoff, ms | 4.7 (4.5 to 5.3) | 4.3 (3.2 to 4.4) |
| `life-random`: handoff, ms | 9.6 (8.1 to 12.6) | 6.7 (6.4 to 10.5) |
| `life-commits`: handoff, ms | 5.4 (5.1 to 5.5) | 4.7 (4.2 to 5.5) |
| `return`: time over the wire limit | 0.027 (0.025 to 0.027) | **0.195** (0.188 to 0.197) |
| `return`: bytes read over the disks' data | 0.02 (0.02 to 0.02) | **2.02** (2.02 to 2.02) |

**An evacuation of imported images now takes about one wire limit longer at this size,** which is two to three seconds. At 6209b381 the three workloads took 1.12, 1.49 and 1.31 times the limit. The cause has not been traced. The likely one is that an evacuation now waits for up to 10 s while its source
[reads each imported file for a digest](bugs/review-140-return-overwrites-edited-file.md). The handoff's pause has not grown. These runs used the embedded registry, so they do not show [the wait for etcd's followers](bugs/review-701-etcd-member-votes-and-vanishes.md).

Serving was last compared at 6209b381, in the same way:

| figure | 7da652d4 | 6209b381 |
| --- | --- | --- |
| `serving`: writes a second at depth 1, with no replica | 15,800 (11,900 to 16,300) | 14,000 (10,600 to 16,600) |
| the same, with an async standby | 19,700 (16,400 to 20,200) | 20,900 (18,600 to 23,000) |
| the same, with a sync standby | 5,600 (5,600 to 7,300) | **3,400** (3,400 to 4,200) |
| `serving`: flushed writes a second, with no replica | 6,400 (4,800 to 7,500) | 4,900 (2,800 to 5,200) |
| the same, with an async standby | 3,900 (3,400 to 4,200) | **1,700** (1,500 to 1,900) |
| the same, with a sync standby | 1,270 (1,050 to 1,380) | **790** (760 to 830) |

The benchmarks' disks are imported images, and those [no longer use the commit log](bugs/volume-4-rolled-back-log-replayed-over-newer-image.md). So a guest that flushes every write waits for two syncs while its disk is moved or has a standby.
A return [now compares the whole disk](bugs/mirror-11-return-trusts-changed-image.md), and misses its target of 0.1. The other costs have not been traced to single fixes, and disks that were not imported have not been measured again.

### Evacuation at full size

These runs are of a20af68 on Zen 5, with disks ten times the 3 GiB of memory that was left.

| workload | time over the wire limit | target | worst guest's worst 2 s | longest stall, ms | handoff, ms | CPU s/GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | **1.06** (1.09) | 1.05 | | | 4.6 (5.9) | 1.8 (1.8) |
| `life-sequential` | 1.09 (1.11) | 1.2 | 1.00 (1.00) | 16 (20) | **6.4** (7.7) | 2.0 (2.0) |
| `life-random` | 1.14 (1.15) | 1.35 | 0.99 (0.96) | 13 (22) | **7.5** (10.3) | 2.5 (2.5) |
| `life-commits` | 1.08 (1.13) | 1.3 | **0.47** (0.42) | 23 (**27**) | **6.2** (6.9) | 2.1 (2.2) |
| `life-host` | 1.14 (1.15) | 1.3 | 0.97 (0.97) | 23 (**26**) | **7.5** (7.9) | 2.6 (2.7) |

- **The idle disk misses its target by 0.01.** The wire limit assumes that 99% of the link carries data. With packets of 1,500 bytes only 96% does, so even a perfect move would take 1.035 times the limit.
- **The guest of `life-commits` misses 60% of the bare drive's commits.** The table gives its share of its own rate before the move. On Zen 3 it had 0.22 of the bare drive, in one run. It makes one request
  after another, so any queue on its drive slows it. Leaving the drive to it half of the time missed both targets ([journal](device.md)).
- **The handoff's target is 5 ms.** The pause has been shortened since these runs. On Zen 3 it fell from 6.3 to 3.4 ms for `life-idle`, and from 8.7 to 5.7 ms for `life-random` ([journal](handoff-pause.md)).

#### Against earlier versions, on Zen 3

These runs have 0.35 of the full size, and the three builds ran in alternation. The older two cannot serve libblkio, so their guests used NBD on a Unix socket.
Each cell gives the time over the wire limit, and then the share that the worst guest kept in its worst 2 s.

| workload | b8c408d | 94616d9 | [the baseline](baseline.md) |
| --- | --- | --- | --- |
| `life-idle` | **1.08** (1.09) | 2.09 (2.63) | 4.85 (12.7) |
| `life-sequential` | 1.16 (1.22); 1.00 | 3.22 (3.29); 0.99 | 4.98 (5.42); 0.94 |
| `life-random` | **1.97** (2.22); **0.86** | 7.36 (10.2); 0.84 | 8.39 (8.59); 0.47 |
| `life-commits` | **1.33** (1.51); **0.33** | 3.70 (3.91); 0.28 | 3.66 (3.86); 0.26 |
| `life-host` | **1.64** (1.80); **0.78** | 2.66 (3.22); 0.59 | 2.04 (2.12); 0.48 |

So on this processor four of the five times miss their targets, and so do three of the guests' shares. These machines also vary: single runs on other Zen 3 machines took
1.33 for `life-random` and 1.36 to 1.49 for `life-host`, with guests above 0.95. The copy yields to guests on a saturated drive by design ([journal](device.md)).

#### Against QEMU, on Zen 3

These are single runs of `life-random` at a tenth of its size, with QEMU 10 and without TLS for it. Its buffer was tried at 2, 16 and 128 MiB, and each row is that mode's best time.

| | time over the wire limit | the share that the guest keeps |
| --- | --- | --- |
| QEMU, one background pass and then write-blocking | 33.9 | 0.20 |
| QEMU, write-blocking from the start | 3.48 | 0.16 |
| Tidewater, in separate runs of that size; median of three | 1.65 | 0.99 |

### Faster than the wire limit

These runs are of 4eba942, on Zen 3. Their links are slow, because the gain is in bytes that are not sent.

| evacuation | link | time over the wire limit | target | worst guest's share | longest stall, ms |
| --- | --- | --- | --- | --- | --- |
| eight protected disks, until all are protected again | 400 Mb/s | 0.149 (0.150) | 0.25 | 0.99 in its worst 2 s | 56 (108); 33 with no move |
| prepared, from `evacuation start`; guests on NBD | 2.5 Gb/s | 0.008 (0.009) | 0.15 | 0.99 in its worst 2 s | 20 (23) |
| the return after 2% has changed, which reads 2.1% of the data | 1 Gb/s | 0.025 (0.025) | 0.1 | 1.00 | 155 (172) |
| realistic images, over the time with LZ4 | 2.5 Gb/s | 0.83 (0.83) | 0.85 | 1.00 in its worst 2 s | 27 (48) |

The prepared evacuation lasts only 0.15 s, and within that time its worst guest keeps 0.77. Every return [now compares hashes](bugs/mirror-11-return-trusts-changed-image.md), so its row is out of date. Such a return took 0.27 of the wire limit in one run, and read both copies in full.
In a return several hosts send to one, and its handoffs wait in the queue in front of that link ([journal](handoff-pause.md)). The longest took 27 ms (96).

### Guests during and after a move

- **A guest whose disk has already left** kept 1.00 (1.00) of a paced load of 40 MB/s while the next disk filled the link. The target is 0.8. When all the guests of `life-host` stay on the source, at half its size on Zen 3,
  those that have left keep 1.00 (**0.77**). But the worst guest before its handoff then keeps only **0.43** in its worst 2 s, and the evacuation takes 1.70 times the wire limit.
- **Over 300 handoffs** on Zen 3, with the machine's own disk in place of drives in memory, the pause had a median of **6.7 ms** and a p99 of 17 ms. The targets are 5 and 20 ms.
  The guests themselves saw 11 and **23 ms**, because that includes connecting to the new owner.
- **A disk with backups pauses for longer,** because its records of changes travel in the handoff. On a busy machine that took 124 to 411 ms for a 2 TiB disk with 100,000 to a million scattered changes ([journal](backups.md)).

#### A move of ten minutes

![The rate, the memory and the guest's latency during a long move](../docs/long-move.svg)

This one run on Zen 3 moved 40 GiB that were scattered over a 2 TiB disk, at 698 Mb/s, under a guest that filled holes at random and flushed every 128 writes. [long-move.txt](../docs/long-move.txt) has the samples.
The rate was flat, the source's memory grew from 27 to 39 MiB, and the guest kept its rate. Its longest flush grew from 7 to 24 ms, and in the last period it stalled for **150 ms**.
In a shorter run with tracing, that stall was one flush on the source just before the handoff began. Its cause has not been found.

### With no move

These are requests a second over vhost-user-blk, at 8023a96 on Zen 3, as medians of three runs of one second. They vary by a quarter between machines. QEMU is qemu-storage-daemon with native AIO.

| pattern | bare drive | QEMU | Tidewater | with an async standby | with a sync standby |
| --- | --- | --- | --- | --- | --- |
| 4 KiB reads, depth 1 | 19,500 | 7,700 | **16,100** | 15,500 | 10,800 |
| 4 KiB reads, depth 32 | 167,000 | 85,900 | **120,300** | 112,200 | 101,300 |
| 4 KiB writes, depth 1 | 19,800 | 7,900 | **11,600** | 18,500 | **7,100** |
| 4 KiB writes, depth 32 | 135,900 | 64,300 | **101,400** | 91,800 | **41,000** |
| 4 KiB writes, each flushed | 7,800 | 4,200 | **6,600** | **3,900** | **1,300** |
| 1 MiB sequential writes | 6,200 | 6,800 | 7,000 | **1,240** | **870** |

In these runs Tidewater was at least as fast as QEMU in every pattern, which [no longer holds](../docs/performance.md#serving-guests). It gives 59 to 84% of the bare drive in the 4 KiB patterns, where the target is 85%. With an async standby, flushed writes keep 59% of that, where the target is 85%.
With a sync standby, writes get 16 to 36% of the bare drive, where the target is 40%. Large writes get 42% of the link with an async standby and 29% with a sync one, where the target is half.
A disk that has been evacuated records its changes for the way back, and then serves about as it does with an async standby: 3,800 flushed writes, and 1,900 large ones. [The journal](serving.md) has the causes, and figures for NBD.

### Standbys

These are single runs on Zen 3 with an asynchronous standby. The targets are a lag of 1 s, and a return to it within 10 s of a pause of 2 s and within 120 s of a pause of 60 s.

| the guest | a reader holds a point | lag, p99, s | back after a pause of 2 s, s | after one of 60 s, s |
| --- | --- | --- | --- | --- |
| 75,000 random writes a second, on 4 GiB | no | 0.64 | 1.7 | 7.5 |
| the same | yes | **4.6 to 6.4** | **29** | 11 |
| 7,000 a second into the holes of 2 TiB, which is half of what plain fio does | yes | 0.41 | 0.3 | 16 |

With a reader, the standby must read and save each block before it first overwrites it, and on this machine it cannot do that 75,000 times a second. The guest kept its rate in every run
until the pause. From the pause of 60 s onward it kept 0.82 to 1.0, and on the thin disk it once stalled for 371 ms.

### An agent's size and restart

These runs were on Zen 3.

- With 20 busy disks of 2 TiB that were both moving and protected, the source used 394 MiB and 160 threads, in one run. The target is 512 MiB. The threads come from [pools of a fixed size](footprint.md).
- After ten minutes' worth of scattered writes on 2 TiB, a killed agent served again in 0.47 s (0.54). The target is 1 s.

### The first round's workloads

These are single runs on Zen 3, with links of 1 or 2.5 Gb/s. `sparse` has 10 Gb/s and `idle` no limit, so their times are in seconds. Each other cell gives the time over the wire limit, and then the worst guest's worst 2 s.

| workload | the earlier engine | a drive for each host | the machine's one shared disk |
| --- | --- | --- | --- |
| `crowded` | 1.06; 0.98 | 1.06; 0.95 | 1.07; **0.25** |
| `random` | 1.23; 0.99 | 1.23; 1.00 | 1.23 |
| `flushy` | 1.06; 0.99 | 1.06; 1.00 | 1.06 |
| `sparse` | 1.96 s | 1.94 s | 2.05 s |
| `idle` | 5.7 s | 2.4 s | 7.6 s |
| `outrun`, whose guest is faster than its link | 2.6; 0.76 | 3.11; 0.74 | |

## The first version with direct I/O

These runs have links of 25 Gb/s, TLS, guests on vhost-user-blk, and a drive in memory for each host. [lab/README.md](../lab/README.md) explains the
workloads and the figures. Every byte that was moved was checked, and none was wrong. The wire limit assumes that 99% of the link carries data. With packets of
1,500 bytes only 96% does, so even a perfect move would take 1.035 times the limit.

### At full size

These runs are of 6170c0b, on an idle machine of 32 cores with about 3 GiB of memory left. Cells read "median (worst)" of three runs, and misses are in bold.
The runs of 94616d9 have guests on NBD. Those marked with a star ran on another machine of the same kind, and the others ran in alternation.

| workload | time over the wire limit | target | 94616d9, every run | worst guest's worst 2 s | longest stall, ms | handoff, ms | CPU s/GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | **1.16** (1.24) | 1.05 | 2.00, 2.13 | | | 4.3 (5.0) | 2.4 (2.5) |
| `life-sequential` | **1.29** (1.45) | 1.2 | 2.47* | 1.00 (0.99) | 20 (**31**) | 4.4 (5.2) | 2.8 (3.0) |
| `life-random` | **2.87** (3.08) | 1.35 | 5.42 | **0.82** (0.81) | **34** (49) | **9.2** (9.5) | **4.9** (5.0) |
| `life-commits` | 1.28 (1.30) | 1.3 | 2.92* | **0.17** (0.14) of the bare drive | 12 (**36**) | 4.7 (7.0) | 2.9 (2.9) |
| `life-host` | **1.74** (2.01) | 1.3 | 2.62* | 0.99 (0.99) | 21 (**28**) | **7.9** (9.8) | 6.1 (6.7) |

Plain fio needed less time than the wire on these drives, so they excuse no miss. 94616d9 used less CPU on every workload but `life-random`, where it took 11.3 s/GiB.
The cause of `life-random`'s time has not been found. One run at d2d6752 took 2.57, and its guest kept 0.91.

### At half size

This is one run of each workload at b19ca58, on another idle machine of 32 cores, with `--scale 0.5 --no-ballast`. It is not known how much of
the difference comes from the size, from the free memory, or from the machine.

| workload | time over the wire limit | target | worst guest's worst 2 s | longest stall, ms | handoff, ms | CPU s/GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | **1.06** | 1.05 | | | 2.6 | 1.6 |
| `life-sequential` | 1.17 | 1.2 | 1.00 | 11 | 3.5 | 1.9 |
| `life-random` | 1.19 | 1.35 | 0.99 | 12 | **7.0** | 2.7 |
| `life-commits` | 1.06 | 1.3 | **0.48** of its rate before the move | 22 | 3.9 | 2.2 |
| `life-host` | 1.17 | 1.3 | 1.00 | 18 | **5.6** | 3.7 |

The figures depend on free processors. While four fault tests ran on the same machine, a slightly earlier build took 2.1 times the limit on `life-random`,
whose guest kept 0.60, and 1.8 times on `life-host`.

### With no move

These are requests a second over vhost-user-blk, from one run of `tidewater-bench serving` at 6170c0b, with 4 GiB and 3 s for each pattern. They are noisy.

| pattern | bare drive | QEMU | Tidewater | with an async standby | with a sync standby |
| --- | --- | --- | --- | --- | --- |
| 4 KiB reads, depth 1 | 18,600 | 7,800 | 17,700 | 17,500 | 3,900 |
| 4 KiB reads, depth 32 | 184,000 | 103,500 | 134,600 | 138,900 | 65,900 |
| 4 KiB writes, depth 1 | 19,400 | 7,100 | 14,400 | 22,000 | 1,600 |
| 4 KiB writes, depth 32 | 153,500 | 100,200 | 121,700 | 80,000 | 20,300 |
| 4 KiB writes, each flushed | 7,600 | 4,400 | 7,700 | 3,500 | 730 |
| 1 MiB sequential writes | 7,100 | 6,200 | 10,400 | 2,200 | 580 |

In this run Tidewater was faster than QEMU in every pattern. It misses 85% of the bare drive in three of the 4 KiB patterns, and with a sync standby it misses 40% in all of them.
[The journal](serving.md) has more runs, and [catch-up](catch-up.md) has a standby's recovery from a pause.

## The engine that used the page cache

Where the link was the limit, that engine met its targets for time and for its guests. Where the disk was, copying slowed down for the guests,
which spared them as long as they left it some room.

    cargo build --release -p tidewater -p tidewater-bench
    target/release/tidewater-bench evacuate lab/workloads/crowded.json --repeat 3 --only tidewater,gentle

[lab/README.md](../lab/README.md) explains the workloads and the figures. Every byte is checked after each run, and none was wrong.
All hosts share one otherwise idle virtual machine of 32 cores, and its one ext4 disk. There were two kinds: **A**, whose disk moves about
1.5 GB/s, and **B**, whose disk is slower at small writes and varies far more. Cells read "median (worst)" of three runs.

### Against QEMU, on A

![Time, the worst guest's throughput and CPU, beside QEMU's](earlier-performance.svg)

At 6c56a3c. QEMU 10.0.2 had the settings in the workload's file, and ran in alternation.

| workload | | time, s | over the wire limit | worst guest: overall; worst 2 s | longest stall, ms | CPU s/GiB |
| --- | --- | --- | --- | --- | --- | --- |
| `crowded` | Tidewater | 38.1 (38.2) | 1.061 (1.063); target 1.12 | 0.99 (0.99); 0.98 (0.97) | 69 (73) | 6.4 (6.5) |
| | QEMU, gentle | 42.9 (43.1) | 1.193 (1.201) | 0.67 (0.52); 0.24 (0.23) | 56 (57) | 8.4 (8.7) |
| `random` | Tidewater | 17.7 (18.1) | 1.231 (1.259); target 1.30 | 1.00 (1.00); 0.99 (0.99) | 9 (11) | 5.7 (5.9) |
| | QEMU, gentle | 31.6 (34.7) | 2.20 (2.41) | 0.58 (0.56); 0.24 (0.23) | 15 (16) | 10.8 (11.9) |
| `flushy` | Tidewater | 15.3 (15.3) | 1.062 (1.062); target 1.08 | 1.00 (1.00); 0.99 (0.99) | 13 (14) | 3.1 (3.4) |
| | QEMU, gentle | 15.7 (16.2) | 1.091 (1.131) | 0.92 (0.74); 0.87 (0.70) | 11 (16) | 3.9 (4.5) |
| `sparse` | Tidewater | 1.96 (2.21) | 0.49 of QEMU's; target 0.7 | 1.00; 1.00 | 11 (12) | 1.44 (1.56) |
| | QEMU, forceful | 4.02 (4.13) | | 1.00; 0.99 | 23 (31) | 2.50 (2.73) |
| `idle` | Tidewater | 5.7 (6.5) | 0.50 (0.57) of the machine's limit; target 1.15 | | | 0.62 (0.84) |
| | QEMU, forceful | 13.3 (14.2) | 1.23 (1.23) of it | | | 1.44 (1.82) |

`crowded`'s sequential guests have gaps of 37 ms with no move. QEMU has reached 1.60 on `random` elsewhere. These machines default to BBR,
which Tidewater's streams [do without](data-path.md) and QEMU's did not; that is most of the last gain in `sparse`'s CPU.

### Against [the baseline](baseline.md), on B

Every run, in alternation.

| | baseline | 6c56a3c |
| --- | --- | --- |
| `crowded`: over the wire limit | 13, 14 and 10 disks left at 60 s | **1.20**, 1.06, 1.07 |
| its worst guest's worst 2 s | 0.22, 0.11, 0.29 | **0.30**, 0.98, 0.92 |
| its longest stall, ms | 614, 1,032, 509 | **492**, 69, 68 |
| `random`: over the wire limit | 1.32, 1.33, 1.32 | 1.26, **1.31**, 1.23 |
| its longest stall, ms | 135, 247, 209 | 6, 6, 6 |
| `flushy`: over the wire limit | 1.065, 1.067, 1.066 | 1.063, 1.065, 1.063 |
| `sparse`: time, s | 2.44, 2.71, 2.43 | 2.60, 2.48, 2.09 |
| its CPU s/GiB | 3.4, 3.6, 3.3 | 1.7, 1.6, 1.6 |
| `idle`: time, s | 26.4, 12.8, 7.3 | 11.8, 10.9, 9.4 |
| its CPU s/GiB | 6.4, 3.7, 4.5 | 1.0, 1.0, 0.9 |

So on B, `sparse` and `idle` are cheaper than the baseline, and not clearly faster. Four more runs of `crowded` on B, at a084647, took 1.06 to 1.12, with a
worst 2 s of 0.73 to 0.96 and stalls of **90 to 541 ms**. Three from before copying yielded (73fe4a2) took 1.08 to 1.09, with 0.91 to 0.96 and
101 to 183 ms, and a fourth timed out. So yielding has not been shown to help `crowded` there.

### The other targets

One run each, unless it says otherwise.

| what | at; on | figure | target |
| --- | --- | --- | --- |
| `idle` on tmpfs, 4 GiB, the worse of two runs | 8a026bc; A | 2.6 times as fast as QEMU's median a few minutes before; **16 Gb/s**, where a plain copy did 20 | 1.5 times; 25 Gb/s |
| `handoff`: the guest's longest wait in each of 500 moves | 6c56a3c; A | median 9.7 ms, p99 32 ms | 10 ms, 50 ms |
| `serving`: 4 KiB writes against qemu-storage-daemon, three runs | 6c56a3c; A | **0.92** times at depth 1, 3.4 times at depth 32 | 1, 1.5 |
| the same | 0c8dadc; B | 1.22 times, and 2.6 times | |
| `trip-back`, 2 GiB | just before a084647; A | 113 MiB sent to an imported image, for 104 written; 85 to its own copy, for 76 | only what changed |
| `compressible`, 2:1 | 544f3c6; B | 0.59 of the wire limit | 0.65 |
| `flushy` with TLS | 544f3c6; B | 2.3% longer | 5% |
| `crowded` with a destination killed, holding 310 MiB | 544f3c6; B | 1.7 s longer | 16 s |
| `standbys`, which take 70% of the link | a084647; A | the worst lag was 0.70 s | 5 s |
| `memory`: one 2 TiB disk, and twenty | 544f3c6; B | 98 MiB, and 1,487 MiB | 200, and 2,048 |
| `crowded` with `--no-uplink` | just before fa0bab5; A | 1.10; worst 2 s 0.94 | |
| `skewed` | 544f3c6; B | 1.04; worst 2 s 0.99 | |
| `bursty` | just before fa0bab5; A | 1.06 | |
| `vast`: twenty 2 TiB disks that grow as they wait | 544f3c6; B | 1.34; worst 2 s 0.98 | |
| `outrun`: a guest faster than its link | 8ead0f6; A | 2.6; guest at 0.76; stall 23 ms | it moves |
| `mixed`, three runs | a78e2b5 and 0185095; A | 1.38, 1.49 and 1.07; worst 2 s 0.93, 0.89 and 0.94 | |
| `greedy`: guests with no rate of their own | c86bc56; A | 1.42; worst guest 0.60 | |

A full disk of 20 GiB, with the whole benchmark held to 4 GiB of memory, on A. Both ends share its disk, which falls to 330 MB/s for a while after 17 GB of
new data. So it can't carry a guest at 300 MB/s twice over, and a copy too. The lower rates are the workloads with only `rate` changed:

| | at | the guest asks for | time | it keeps: overall; worst 2 s | longest stall | an agent's peak |
| --- | --- | --- | --- | --- | --- | --- |
| `full-sequential` | a084647 | 100 MB/s | 30 s | 1.00; 0.96 | **104 ms** | 125 MiB |
| `full-random` | 6c56a3c | 100 MB/s | 51 s | 1.00; 0.97 | 62 ms | 119 MiB |
| `full-flushy` | b5efa54 | 50 MB/s | 51 s | 0.99; **0.79** | **254 ms** | 119 MiB |
| `full-sequential` | bc7bf92 | 300 MB/s | **unfinished at 60 s** | 1.00; **0.16** | **993 ms** | 148 MiB |
| `full-random` | bc7bf92 | 300 MB/s | **unfinished at 130 s** | **0.75; 0.20** | **331 ms** | 170 MiB |

### The misses

- **A full disk at 300 MB/s** is beyond this machine, as above. The rates at which it does move were picked, not searched for, and each has one run at the commit
  given. [The journal](device.md) has the earlier and worse ones.
- **A guest that flushes as fast as it can keeps about 60%** while its disk is tracked, since each flush then takes two syncs. Slowing the copy does not mend that.
- **`crowded` on B** often has a stall of over 100 ms. Those runs have a long handoff too, so we suspect its several syncs, on a disk that is nearly full. One run in seven missed the time too.
- **CPU against QEMU** is 0.76 on `crowded` and 0.79 on `flushy`, where the target is 0.6. `random` has 0.53, `sparse` 0.58 and `idle` 0.43.
  On `crowded`, over half is serving guests, mostly the kernel's waking them. On `flushy`, two fifths is the two ends of TCP and the checksums, and a third is reading, writing and syncing.
- **On tmpfs** one move reaches 16 Gb/s. The receiver's one thread fills fresh pages, and four did little better in a small test.
- **At depth 1** with no move, A serves about 11,500 writes a second, and QEMU between 10,500 and 15,000: 0.76 in three more runs. We take both for the time that
  idle cores need to wake. Polling would cost CPU in every move, and was not tried.

### Standbys

True lag's p99 was under 0.3 s, guests kept all their throughput, and the standby wrote each byte twice
([journal](standby.md)). The cost of `--sync`, from one run of `tidewater-bench mirroring --seconds 2` at 9fa7246 on a
**heavily loaded** machine, as medians:

| | no standby | async | sync |
| --- | --- | --- | --- |
| a 4 KiB write, depth 1 | 22 µs | 14 µs | 774 µs |
| a 4 KiB write, depth 32 | 440 µs | 391 µs | 2,212 µs |
| a flush after 8 writes of 16 KiB | 1.2 ms | 2.2 ms | 2.1 ms |

A write to a sync standby waits for the owner's intent to be synced, and then for a round trip.

### Recovery

`tidewater-bench recovery` crashes one side at 90% of a move, and compares with an undisturbed run. The guest is stopped just before a
crash of the source, which may flatter those figures a little.

- Both kinds of power cut of the source, 3 GiB, at c16ad92 on B: at most 28 MiB sent again (the bound is 223) and 50 MiB read (4,319).
- 6 GiB scattered over 2 TiB, with a kill and both kinds of power cut on each side, at 9fa7246 on a loaded machine: at most 48 MiB and
  21 MiB. Five of the six came out below the undisturbed run, by up to 158 MiB, so that run's own noise is about as large as the bound
  on resending. It does show that nothing like the whole disk is sent or read again.

## Serving at 14f354d1

    tidewater-bench serving --tls --guests vhost

These are requests a second on a disk of 4 GiB, at 14f354d1, on twelve cores of a busy Zen 5 machine. They are medians, and another run differed by up to 30%. QEMU is qemu-storage-daemon with native AIO.

| pattern | bare drive | QEMU | Tidewater | with an async standby | with a sync standby |
| --- | --- | --- | --- | --- | --- |
| 4 KiB reads, depth 1 | 12,100 | 5,300 | 12,000 | 9,600 | 10,200 |
| 4 KiB reads, depth 32 | 174,000 | 112,000 | **129,000** | 131,000 | 120,000 |
| 4 KiB writes, depth 1 | 12,700 | 5,800 | **10,400** | 34,300 | **3,800** |
| 4 KiB writes, depth 32 | 186,000 | 99,000 | **104,000** | 118,000 | **26,900** |
| 4 KiB writes, each flushed | 5,400 | 2,760 | **2,180** | **955** | **510** |
| 1 MiB sequential writes | 6,500 | 7,700 | 9,400 | 1,530 | **759** |

## Up to ccfa821a

These sections were in the manual until [the final timings](final-timings.md) replaced them. "Today" and "this version" mean ccfa821a.

### Evacuating a host

    tidewater-bench evacuate lab/workloads/life-*.json --tls --guests vhost --only tidewater --scale 0.25 --repeat 3

These runs are of b2fe936b, which has today's copying but the earlier logs of guests' writes. Each moves one disk of 8 GiB, except that `life-host` moves twelve of 512 MiB.
Only one of the three rounds had a quiet machine. The hypervisor disturbed the other two, and one of those did not end in the two minutes that it was given.

| workload | its guests | time over the wire limit: quiet; disturbed | target | worst guest's share in its worst 2 s: quiet; disturbed | CPU s/GiB, quiet |
| --- | --- | --- | --- | --- | --- |
| `life-idle` | none | **1.08; 1.08** | 1.05 | | 1.9 |
| `life-sequential` | sequential writes at 300 MB/s | 1.10; **1.13** | 1.1 | 1.00; not noted | 2.0 |
| `life-random` | random writes at 300 MB/s | **1.33; 2.18** | 1.15 | 0.99; **0.84** | 3.2 |
| `life-commits` | one that flushes every write, as fast as it can | 1.08; **1.51** | 1.1 | **0.39; 0.39** | 2.4 |
| `life-host` | twelve busy ones, and two on the destination | **1.32; 2.12** | 1.15 | **0.92; 0.34** | 3.7 |

- Stalls and handoffs were last recorded at bbfd955f, with targets of 25 and 5 ms. With one disk, the longest were **26** and **8.4** ms. In `life-host` they were 22 (**79**) and **17** (41) ms.
- The wire limit assumes that 99% of the link carries data. With packets of 1,500 bytes only 96% does, so even a perfect move would take 1.035 times the limit.
- In `life-random` and `life-host`, the guests and the copy together saturate the source's drive.
- **The figures depend on a quiet machine.** In [one run of an earlier version](evacuations-measured-again.md), the drives were over ten times slower even for plain fio, and `life-host` took 17 times the limit.

#### At 100 Gb/s

    tidewater-bench evacuate lab/workloads/life-idle.json --link-mbit 100000 --tls --guests vhost --only tidewater,usual --scale 0.25 --repeat 3
    tidewater-bench evacuate lab/workloads/three-drives.json --tls --guests vhost --only tidewater,usual --scale 0.25 --repeat 3

These runs are of b2fe936b, and the hypervisor disturbed two of the three. Times are over the limit of the link or the drives, with a target of 1.15. The target for CPU time is 1.7.

| drives a host | Tidewater | a plain TCP copy | QEMU without TLS | CPU time over the plain copy's |
| --- | --- | --- | --- | --- |
| one | **1.33** (1.48) | 1.31 (1.38) | 5.5 (5.7) | 1.61 (**1.71**) |
| three | **1.91** (1.94) | 1.69 (2.07) | 2.8 (2.8) | 1.46 (1.51) |

[The journal](lanes-that-write.md) has the profiles.

#### Guests during a move

    tidewater-bench evacuate lab/workloads/life-{commits,readers}.json --tls --guests vhost --only tidewater --scale 0.125

**A guest that waits for each request loses two thirds of its rate.** These are its shares in its worst 2 s, with a target of 0.8. Plain fio keeps 0.23 beside a plain copy. [The journal](rests.md) has the traces.

| guest | by default | with `TIDEWATER_GUEST_SLOWDOWN=15`, in one run of an earlier tuning |
| --- | --- | --- |
| commits | **0.32** (0.31) | **0.33** |
| reads at depth 1 | **0.29** (0.29) | **0.68** |
| a reading neighbour on the source | **0.33** (0.31) | **0.69** |
| one on the destination | **0.39** (0.38) | **0.68** |
| *the readers' evacuation, over the wire limit* | 1.21 (1.22) | 6.3 |

#### When a machine fails

In `tidewater-bench faults`, a destination, a standby's host, the leading controller or etcd's leader dies, freezes or slows tenfold during an evacuation of a minute, at 100 Mb/s.
No guest whose disk was elsewhere stalled for more than 0.79 s, and the evacuation took at most 1.06 times as long. A handoff that is under way when etcd's leader fails waits 1 to 2 s for the election.
[The journal](silent-hosts.md#measured) has each case.

### Faster than the wire limit

    tidewater-bench evacuate lab/workloads/protected.json --tls --guests vhost --only tidewater --scale 0.5 --device-gib 2 --repeat 3
    tidewater-bench return --tls --guests vhost --scale 0.5 --device-gib 6 --repeat 3

These runs are of bbfd955f too. Their links are slow, because the gain is in bytes that are not sent.

| evacuation | link | time over the wire limit | target | worst guest's share | longest stall, ms | longest handoff, ms |
| --- | --- | --- | --- | --- | --- | --- |
| eight disks of 96 MiB with standbys, until all are protected again | 400 Mb/s | 0.18 (0.22) | 0.25 | 0.98 (0.98) in its worst 2 s | 47 (81); 34 with no move | 11 (31) |
| the return of eight disks of 256 MiB, after 2% has changed | 1 Gb/s | **0.18** (0.45) | 0.1 | 1.00 (1.00) | 40 (54) | 9.4 (18) |

Both compare the two copies of a disk before they trust the one that is already there, and so read each in full. Each took about 3 s here. A faster link does not shorten that reading, so expect less of a gain on one.

### Serving guests

    tidewater-bench serving --tls --guests vhost --size-gib 2 --seconds 2 --repeat 3    # add --flush-us 1000 for slow flushes
    tidewater-bench database --tls --size-gib 1 --seconds 2 --repeat 3

A *commit* is a write of 4 KiB and a flush, and the *bare drive* is plain fio with the same jobs. These runs are of ccfa821a. They had disks of up to 1 GiB and lasted 1 or 2 s a pattern, and such runs differ by up to 20%.
[The journal](commit-timeline.md#the-result) has every run, and says where the time goes.

| what | as a share of | target | measured |
| --- | --- | --- | --- |
| commits, with no replica | the bare drive | 0.8 | **0.74** (0.58) |
| the same, if a flush takes 1 ms | qemu-storage-daemon | 1 | **0.93** (0.92) |
| commits, with an async standby | the bare drive | 0.8 | **0.61** (0.58) |
| commits, with a sync standby | the bare drive | 0.6 | **0.30** (0.29) |
| the same, if a flush takes 1 ms | the bare drive | 0.8 | 0.91 (0.87) |
| writes at depth 1, with a sync standby | the bare drive | | 0.39 (0.35) |
| writes at depth 32, with a sync standby | the bare drive | 0.55 | **0.39** (0.35) |
| 1 MiB writes, with a sync standby | the link | 0.9 | **0.35** (0.27) |
| PostgreSQL with a sync standby, with 1 client; with 8 | its rate with no replica | 0.8 | **0.64** (0.58); **0.74** (0.67) |
| reads; writes, on four queues | the bare drive | 0.85 | **0.72** (0.67); **0.76** (0.72) |
| reads; writes, at depth 1 | the bare drive | | 0.82 (0.66); 0.65 (0.59) |

- The sync standby's row with slow flushes is flattered, because fio's file takes 1.5 flushes for each commit. As a share of QEMU with no standby, it is 0.68 (0.65).
- Reads at depth 1 are 7 to 10% slower than in the last release, 14f354d1.
- PostgreSQL reaches its disk through nbdfuse, which slows every commit and so flatters its shares.

These figures are [of 262155ac](write-path-measured.md), or older:

- With no replica and fast flushes, Tidewater's median was 1.2 to 2.8 times QEMU's in all nine patterns. The closest was commits on sixteen queues, at 1.21 (**0.97**).
- Beside 15 idle disks, writes with an async standby kept 0.91 (**0.65**) of their rate. The target is 0.9.
- During a move, commits kept **0.42** (0.36) of their rate, and reads at depth 1 **0.23** (0.14). PostgreSQL kept **0.51** (0.39) with 1 client, and **0.75** (0.63) with 8. The target is 0.8.
- In [earlier runs](one-log.md#the-figures), commits into holes got 0.2 of the bare drive, or 0.4 to 0.5 with the agent's `--log-commits`. [The journal](serving.md) also has figures for NBD.

### Not measured on this version

Each of these figures is of the commit beside it. Where a run's commit was not noted, "recorded at" names the commit that wrote its figures down.

#### Other evacuations

    tidewater-bench evacuate lab/workloads/prepared.json --tls --only tidewater --repeat 3
    tidewater-bench evacuate lab/workloads/realistic.json --tls --guests vhost --only tidewater --compression auto,lz4 --repeat 3

These runs are of 4eba942, on links of 2.5 Gb/s.

| evacuation | time | target | worst guest's worst 2 s | longest stall, ms |
| --- | --- | --- | --- | --- |
| prepared, from `evacuation start`; guests on NBD | 0.008 (0.009) of the wire limit | 0.15 | 0.99 | 20 (23) |
| realistic images | 0.83 (0.83) of the time with LZ4 | 0.85 | 1.00 | 27 (48) |

The prepared evacuation lasted only 0.15 s, and within that time its worst guest kept 0.77.

#### Against QEMU's mirror

    tidewater-bench evacuate lab/workloads/life-random.json --tls --guests vhost --only tidewater,forceful,gentle --scale 0.1

These runs were recorded at 9b0620ef. QEMU 10 ran without TLS, once each with a buffer of 2, 16 and 128 MiB, and each of its rows is that mode's best time.

| | time over the wire limit | the share that the guest keeps |
| --- | --- | --- |
| QEMU, one background pass and then write-blocking | 33.9 | 0.20 |
| QEMU, write-blocking from the start | 3.48 | 0.16 |
| Tidewater, in separate runs; median of three | 1.65 | 0.99 |

#### Guests during and after a move

These runs were recorded at 9b0620ef.

- **A guest whose disk has already left** kept 1.00 (1.00) of a paced load of 40 MB/s while the next disk filled the link. The target is 0.8. When all the guests of `life-host` stayed on the source (`--keep-guests --scale 0.5`),
  those whose disks had left kept 1.00 (**0.77**). But the worst guest before its handoff then kept only **0.43** in its worst 2 s, and the evacuation took 1.70 times the wire limit.
- **Over 300 handoffs** (`tidewater-bench handoff --count 300`), with the machine's own disk in place of drives in memory, the pause had a median of **6.7 ms** and a p99 of 17 ms. The target for the p99 is 20 ms.
  The guests themselves saw 11 and **23 ms**, because that includes connecting to the new owner.
- **A disk with backups, or one that is handed to its standby,** pauses for about as long as any other ([journal](records-ahead.md)).

This one run of `tidewater-bench long-move --tls --guests vhost` moved 40 GiB that were scattered over a 2 TiB disk, at 698 Mb/s, under a guest that filled holes at random and flushed every 128 writes. [long-move.txt](../docs/long-move.txt) has the samples.
The rate was flat, the source's memory grew from 27 to 39 MiB, and the guest kept its rate. Its longest flush grew from 7 to 24 ms, and in the last period it stalled for **150 ms**, for a reason that has not been found.

#### Standbys

    tidewater-bench standby --tls --guests vhost --link-mbit 25000 --device-gib 8 --pattern random --random-mb-s 307 --pause-seconds 2

These are single runs with an asynchronous standby, recorded at 9b0620ef. The command has the first row's guest and the shorter pause. The targets are a lag of 1 s, and a return to it within 10 s of a pause of 2 s and within 120 s of a pause of 60 s.

| the guest | a reader holds a point | lag, p99, s | back after a pause of 2 s, s | after one of 60 s, s |
| --- | --- | --- | --- | --- |
| 75,000 random writes a second, on 4 GiB | no | 0.64 | 1.7 | 7.5 |
| the same | yes | **4.6 to 6.4** | **29** | 11 |
| 7,000 a second into the holes of 2 TiB, which is half of what plain fio does | yes | 0.41 | 0.3 | 16 |

With a reader, the standby must read and save each block before it first overwrites it, and on this machine it cannot do that 75,000 times a second. The guest kept its rate in every run
until the pause. From the pause of 60 s onward it kept 0.82 to 1.0, and on the thin disk it once stalled for 371 ms.

#### An agent's size and restart

    tidewater-bench footprint --tls --guests vhost
    tidewater-bench restart --tls

These runs were recorded at 9b0620ef.

- With 20 busy disks of 2 TiB that were both moving and protected, the source used 394 MiB and 160 threads, in one run. The target is 512 MiB. The threads come from [pools of a fixed size](footprint.md).
- After ten minutes' worth of scattered writes on 2 TiB, a killed agent served again in 0.47 s (0.54). The target is 1 s.

[The journal](earlier-performance.md) has the measurements of earlier versions, including those at full size and on slower links.

## Up to 229de482

This was the page on performance until [scattered-disks](scattered-disks.md) and [write-behind](write-behind.md).

The figure that matters is an evacuation's time over its *wire limit*, which is the time to send the data once at the link's full speed. Unless a section says otherwise,
links carry 25 Gb/s, every connection uses TLS, guests use vhost-user-blk, and each host has its own drive in memory. Every byte that was moved was checked, and none was wrong.
Cells read "median (worst)" of three runs, and a figure that misses its target is in bold.

Each figure names its commit. **Those of d232ac75 are from before blocks had [checksums](../docs/protection.md#checksums) and the log had [receipts](../docs/design-storage.md#the-log), and are probably too good for this version.** 805ffc35 is an earlier release.
The journal has every run [of bbaefb34](costs-of-the-bug-round.md#the-second-series) and [of d232ac75](final-timings.md). The former waited until each imported disk had its checksums, which the commands below do not do by themselves.

All hosts ran on one virtual machine of 32 cores of an AMD EPYC. **The processor matters**, because a drive in memory is itself made of processor time:
a busy guest and a copy at 25 Gb/s together saturate it. No real drive or network card has been measured.

[Scale](../docs/scale.md#patching-a-fleet) has the figures for rollouts. The commands need root and an idle machine. [lab/README.md](../lab/README.md#the-benchmarks) explains them and their workloads.

    cargo build --release -p tidewater -p tidewater-bench
    PATH=$PWD/target/release:$PATH

### Evacuating a host

    tidewater-bench evacuate lab/workloads/life-{idle,commits,host}.json --scale 0.25 --tls --guests vhost --lane-workers --guest-cores 4 --only tidewater,gentle
    tidewater-bench evacuate lab/workloads/life-thin.json host:5 host:6 --tls --guests vhost --lane-workers --guest-cores 4 --only tidewater

These are every run of 628be9e5, beside one of 7fea7fea and one of QEMU's mirror, which had no TLS. To shorten the setup, both builds computed their imports' checksums without resting.
The drives in memory now have a worker for each lane, so [earlier figures](costs-of-the-bug-round.md#the-second-series) do not compare.

| workload | its disks and guests | target | time over the wire limit | 7fea7fea | QEMU |
| --- | --- | --- | --- | --- | --- |
| `life-idle` | one disk of 8 GiB, no guest | 1.05 | **1.09, 1.10** | | |
| `life-commits` | the same, with a guest that flushes every write | 1.1 | 1.10, **1.11** | 1.42 | |
| `life-host` | twelve busy ones of 512 MiB | 1.15 | **1.32, 1.32** | 1.33 | 2.56 |
| `life-thin` | fourteen of up to 1.25 TiB, with little data | 1.1 | **1.42, 1.49, 1.53** | 4.25 | |
| `host:5` | a generated host that nothing was tuned on | 1.1 | **2.95** | | |
| `host:6` | another | 1.1 | **2.00** | | |

The wire limit assumes that 99% of the link carries data. With packets of 1,500 bytes only 96% does. [Disks of small extents](thin-disks.md#what-remains) do not fill the link.

#### Guests during a move

**A guest that waits for each request loses over half of its rate.** These are the worst guest's shares in its worst 2 s, each from the worst of those runs.

| workload | target | share | 7fea7fea | longest stall, ms | the same before the move | longest handoff, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `life-commits` | 0.8 | **0.43** | 0.29 | 19 | 11 | **9** |
| `life-host` | 0.95 | **0.86** | 0.91 | **26** | 6 | **17** |
| `life-thin` | 0.95 | 0.96 | 0.99 | **84** | 53 | **77** |
| `host:5` | 0.95 | 0.97 | | **55** | 44 | **15** |
| `host:6` | 0.95 | **0.91** | | **152** | 145 | **15** |

The target for a stall is 25 ms, and for a handoff 5 ms. A paced guest's own gaps count as stalls. Under 7fea7fea, the longest handoff of `life-thin` took 14 ms.
While a held move is `ready`, [writes are much slower](strict-mirroring.md#the-cost).

#### When a machine fails

In `tidewater-bench faults`, a destination, a standby's host, the leading controller or etcd's leader dies, freezes or slows tenfold during an evacuation of a minute, at 100 Mb/s and without TLS.
In three runs of 8d93bc86 on a disturbed machine, no guest whose disk was elsewhere stalled for more than 0.96 s, and the evacuation took at most 1.09 times as long. One run of 14f354d1 gave 1.74 s and 2.3 times.
A handoff that is under way when etcd's leader fails waits 1 to 2 s for the election.

### Returns and handoffs to standbys

    tidewater-bench --tls --guests vhost return lab/workloads/return-dense.json --scale 0.25
    tidewater-bench --tls --guests vhost return lab/workloads/return-protected.json --leaving --scale 0.2    # and --prepared

These [runs](audits.md#the-figures) have the audits and records of 35e3b7a6, with 4 to 6 GiB and guests that keep writing. Before a return, 2% of the data has changed. A *plain read* of all the data takes about 0.6 of the wire limit.

| what | runs | over the wire limit | over a plain read | target | before audits, over the wire limit |
| --- | --- | --- | --- | --- | --- |
| a return of full disks | 3 | 0.97 (1.00) | **1.45** (1.73) | 1.15 of the read | 4.9 |
| the same, to three drives | 1 | **0.48** | 1.50 | 0.4 | |
| a return of disks with scattered data | 1 | 3.0 | **5.0** | 1.15 of the read | |
| a return without a record | 2 | 4.5 (5.0) | **7.7** (8.1) | 1.15 of the read | 4.9 |
| a protected host, until its last handoff | 2 | **0.39** (0.41) | 0.67 (0.75) | 0.2 | 2.5 |
| the same, after a preparation | 1 | **0.13** | | 0.05 | |

With a record, the owners read 2% of the data and send 4% to 7%. A protected host reads 0.6%. Each order also costs a few tenths of a second, which counts for much at this size.
The row without a record had a change that has not been merged. Without that, expect the figure beside it.

### Serving guests

    tidewater-bench serving --tls --guests vhost --size-gib 1 --seconds 2    # add --flush-us 1000 for slow flushes

A *commit* is a write of 4 KiB and a flush. These runs of 628be9e5 alternated with runs of 7fea7fea, and QEMU has no replica in any of them. [The journal](one-flush.md#the-figures) has the rates.

| what | as a share of | target | measured | 7fea7fea |
| --- | --- | --- | --- | --- |
| commits with no replica, if a flush takes 1 ms | QEMU | 1 | **0.84** (0.82) | 0.74 |
| the same, with an async standby | QEMU | 0.9 | **0.86** (0.84) | 0.28 |
| the same, with a sync standby | QEMU | 0.8 | **0.68** (0.65) | 0.24 |
| commits with no replica, on a fast drive | QEMU | 1.4 | **0.98** (0.85) | 0.95 |
| the same, with an async standby | QEMU | 1.3 | **0.91** (0.81) | 0.51 |
| the same, with a sync standby | QEMU | 0.7 | **0.42** (0.41) | 0.43 |
| commits into the holes of 2 TiB | those into written blocks | 0.8 | **0.66** (0.66) | 0.20 |
| commits during a first pass | their rate alone | 0.8 | **0.59** (0.53) | 0.39 |
| writes at depth 32, with no replica | 7fea7fea | 1.7 | **1.23** (1.13) | 1 |
| the same, with an async standby | 7fea7fea | 1.7 | **1.46** (1.41) | 1 |
| the same, with a sync standby | 7fea7fea | 1.7 | **1.03** (0.97) | 1 |
| 1 MiB writes, with a sync standby | a link of 25 Gb/s | 0.7 | **0.35** (0.35) | 0.37 |

A commit takes 1.01 flushes of the owner's drive, 1.03 during a first pass, and 1.05 into holes. With slow flushes it took 1.04 to **1.08** in these short runs, which include the log's start. The target is 1.05, and 7fea7fea took up to 3.8.

### Not measured on this version

[The journal](earlier-performance.md#up-to-ccfa821a) has earlier versions' figures for these, with their commands:

- evacuations at full size, with three drives, with realistic images, or after a preparation;
- evacuations of `life-sequential`, `life-random` and `life-readers`, at 100 Gb/s, or with slow flushes. [Runs shortly before this version](thin-disks.md#measurements) missed most of their targets;
- the pauses of many handoffs, and of disks with backups;
- PostgreSQL, which kept 0.45 to 0.67 of its transactions during a move or with a sync standby at d232ac75, and guests with several queues;
- guests on NBD, and guests whose disks have already left;
- a standby's lag, which was under 1 s, except that it reached **6.4 s** while a reader held a point under 75,000 random writes a second;
- an agent's memory with 20 busy disks, and the time that it needs to restart;
- a move of 40 GiB, with its [plot](../docs/long-move.svg) and its [samples](../docs/long-move.txt).

## Up to b108e9c6

This was the page on performance then.

### Evacuating a host

    tidewater-bench evacuate host:11 lab/workloads/life-thin.json --tls --guests vhost --lane-workers --guest-cores 4 --only tidewater --breakdown

The other `life-` workloads also had `--scale 0.25`. These figures are of d29cdfbe, with 6 to 9 GiB in each run. The *exact limit* also counts the packets' headers, and the data that guests add.

| workload | its disks and guests | runs | over the wire limit; the target is 1.1 | over the exact limit | 229de482, over the wire limit |
| --- | --- | --- | --- | --- | --- |
| `life-idle` | one disk, no guest | 1 | 1.08 | 1.04 | |
| `life-commits` | one guest that flushes every write | 1 | 1.10 | 1.06 | |
| `life-host` | twelve busy ones | 3 | up to **1.24** | up to 1.20 | 1.27 |
| `life-thin` | fourteen huge ones with little data | 2 | **1.38, 1.39** | 1.27, 1.28 | |
| `life-random` | 73,000 random writes a second | 2 | **1.58, 1.73** | 1.52, 1.67 | 1.82 |
| `host:11`, `host:12`, `host:13` | generated, and never tuned on | 1 each | **1.31, 1.18, 1.28** | 1.24, 1.13, 1.20 | 2.05, 1.60, 1.74 |

A file takes about 20,000 separate pieces a second, so one very scattered disk cannot fill a fast link. At 100 Gb/s, one drive took **3.1** times the wire limit and three took **2.4**, which is 0.94 and 1.24 times as long as a plain TCP copy.
[The journal](where-an-evacuation-goes.md) shows where the time goes.

#### Guests during a move

**A guest that waits for each request loses about half of its rate,** even beside a slower copy. These are the worst guest's figures, each from the worst of those runs.

| workload | its share in its worst 2 s; the target is 0.8 | longest stall, ms | the same before the move | longest handoff, ms; the target is 5 |
| --- | --- | --- | --- | --- |
| `life-commits` | **0.44** | 11 | 8 | **6** |
| `life-host` | 0.87, and **0.65** in a disturbed run | **36** | 6 | **25** |
| `life-thin` | 0.99 | 65 | 53 | **24** |
| `life-random` | 0.90 | **70** | 9 | **11** |
| the generated hosts | 0.88 | 270 | 270 | **106** |

A paced guest's own gaps count as stalls. In `life-host`, the guest that loses most runs on the destination.

PostgreSQL kept **0.43** of its transactions during moves with one client, and **0.62** with eight (`tidewater-bench database`). While a held move is `ready`, a guest that makes one write at a time keeps [about a third](guests-beside-a-copy.md) of its rate.

### Returns and handoffs to standbys

    tidewater-bench --tls --guests vhost return lab/workloads/return-dense.json --scale 0.25

[These runs](return-times.md) are of d427c4c9. A *plain read* of all the data is the least that an audit needs, and the target for a return is 1.15 times that.

| what | runs | over a full copy | over a plain read |
| --- | --- | --- | --- |
| a return of full disks, on a busy machine | | 0.68 | **1.6** |
| the same with three drives, on the quiet one | 1 | 0.34 | **1.6** |
| a return of disks with scattered data | 3 | 1.36 | **2.7** |
| a return without a record of changes | 3 | 1.46 | **2.8** |
| a protected host, until its last handoff; the target is 0.2 | 1 | **0.21** | |
| the same after a preparation | 1 | 0.02 | |

### Serving guests

    tidewater-bench serving --tls --guests vhost --size-gib 1 --seconds 2

A *commit* is a write of 4 KiB and a flush. These are medians of three runs with the changes of b3988eec. QEMU has no replica.

| requests a second | no replica | async standby | sync standby | QEMU |
| --- | --- | --- | --- | --- |
| commits | **4,924** | **4,630** | **2,363** | 5,258 |
| writes at depth 32 | 72,000 | 109,000 | 68,000 | 94,000 |
| writes of 1 MiB | 6,525 | 1,689 | **1,489** | 7,312 |

The targets for commits are 1.4, 1.3 and 0.7 times QEMU's rate. Commits into holes reach **0.75** of the others' rate, and large writes with a sync standby fill **0.52** of the link. Twenty busy disks took 574 MiB on their host, and 107 MiB of shared memory.
The journal has [the time of each step](write-path-times.md), also with slow flushes, and [the runs](write-behind.md).

### Not measured on this version

[The journal](earlier-performance.md#up-to-229de482) has earlier versions' figures for evacuations by QEMU, at full size, after a preparation and while machines fail, and for a standby's lag.
On a drive that serves one request at a time and flushes in 1 ms, an evacuation [starved a guest](where-an-evacuation-goes.md#what-stands-in-the-way) shortly before this version.
