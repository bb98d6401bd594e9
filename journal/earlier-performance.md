# Measurements of earlier versions

Date: 2027-01-05. Status: superseded by [docs/performance.md](../docs/performance.md), which has the current figures.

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

Tidewater is faster than QEMU in every pattern. It misses 85% of the bare drive in three of the 4 KiB patterns, and with a sync standby it misses 40% in all of them.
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
