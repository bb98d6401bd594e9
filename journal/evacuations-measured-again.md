# Evacuations, measured again without the digest

Date: 2027-01-08. Status: a record. [docs/performance.md](../docs/performance.md) has the medians of bbfd955f.

## The question

At 14f354d1 an evacuation took about one wire limit longer than at 7da652d4, and a guest that flushes every write kept half as much of its rate ([earlier-performance](earlier-performance.md#what-the-fixes-for-correctness-have-cost)).
The suspects were the digest, for which the source read each imported file a second time, and the rule that kept such a file from using the commit log. Both went when every image became the agent's own.
Meanwhile an evacuation began to compare a standby before it promotes it, which could only cost time.

## The method

Each commit was built with `--release` and measured by its own `tidewater-bench`, on a virtual machine that ran nothing else: 32 cores of an AMD EPYC (family 25, model 1, which is Zen 3), 128 GiB of memory and Linux 6.18.
The commits took turns, the older first. One run is these three commands:

    tidewater-bench evacuate lab/workloads/life-*.json --only tidewater --tls --guests vhost --scale 0.5
    tidewater-bench return --device-gib 6 --tls --guests vhost --scale 0.5
    tidewater-bench evacuate lab/workloads/protected.json --only tidewater --device-gib 2 --tls --guests vhost --scale 0.5

Every command exited 0, so every byte was right. **This is half of life size, with no ballast,** because there was no time for six runs at full size. So memory was not scarce, and a move lasts only about 6 s.
The benchmark imports with `--move` at bbfd955f, and the older commits serve the file in place.

## Against 14f354d1

Each cell has every run, in order. The wire limit is 5.55 s, but 4.16 s for `life-host` and 16.8 s for `protected`.

| workload | commit | time over the wire limit | worst guest's worst 2 s | its share overall | longest stall, ms | longest handoff, ms | CPU s/GiB | guests before, MB/s | plain fio's copy, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | 14f354d1 | 2.14, 1.91, 2.11 | | | | 5.5, 3.1, 7.0 | 3.2, 2.8, 3.1 | | 4.3, 2.5, 3.0 |
| | bbfd955f | 1.09, 1.07, 1.13 | | | | 4.6, 3.9, 8.4 | 2.9, 2.7, 2.9 | | 3.7, 2.5, 4.5 |
| `life-sequential` | 14f354d1 | 2.19, 1.92, 2.07 | 1.00, 1.00, 0.99 | 1.00, 1.00, 1.00 | 20, 20, 27 | 5.0, 5.4, 13.0 | 3.3, 3.1, 3.2 | 300, 300, 300 | 3.4, 2.6, 3.5 |
| | bbfd955f | 1.09, 1.43, 1.19 | 1.00, 0.99, 0.99 | 1.00, 1.00, 1.00 | 18, 26, 23 | 4.8, 6.3, 5.5 | 2.9, 3.0, 3.0 | 300, 300, 300 | 3.3, 3.4, 3.4 |
| `life-random` | 14f354d1 | 2.76, 2.11, 2.57 | 0.98, 0.98, 0.98 | 1.00, 1.00, 1.00 | 20, 16, 23 | 6.6, 8.3, 9.0 | 4.5, 3.7, 4.0 | 300, 300, 300 | 5.1, 2.6, 3.4 |
| | bbfd955f | 1.46, 1.63, 1.44 | 0.98, 0.99, 0.99 | 1.00, 1.00, 1.00 | 13, 17, 15 | 5.4, 6.2, 8.4 | 3.8, 4.0, 3.8 | 300, 299, 300 | 4.0, 3.0, 3.8 |
| `life-commits` | 14f354d1 | 2.51, 2.08, 4.17 | 0.13, 0.13, 0.09 | 0.14, 0.13, 0.11 | 13, 10, 16 | 7.0, 6.2, 5.8 | 3.6, 3.2, 4.2 | 32, 43, 18 | 4.6, 2.8, 4.1 |
| | bbfd955f | 1.45, 1.22, 1.26 | 0.26, 0.25, 0.27 | 0.28, 0.26, 0.28 | 11, 7, 8 | 6.0, 4.5, 3.7 | 3.4, 2.8, 3.0 | 39, 45, 46 | 3.9, 2.3, 2.3 |
| `life-host` | 14f354d1 | 2.37, 1.86, 2.31 | 0.42, 0.72, 0.44 | 0.76, 0.97, 0.74 | 32, 24, 55 | 23.9, 14.7, 35.1 | 5.8, 4.7, 5.2 | 802, 802, 704 | 5.4, 3.1, 4.9 |
| | bbfd955f | 1.45, 1.33, 2.39 | 0.92, 0.98, 0.23 | 0.97, 0.98, 0.36 | 20, 22, 79 | 12.6, 17.1, 40.8 | 4.5, 4.0, 4.9 | 802, 802, 802 | 4.2, 2.7, 3.3 |
| `protected` | 14f354d1 | 0.16, 0.16, 0.16 | 1.00, 0.98, 1.00 | 1.00, 1.00, 1.00 | 49, 45, 50 | 16.0, 11.2, 12.3 | 14.2, 11.4, 11.4 | 16, 16, 16 | 0.4, 0.3, 0.3 |
| | bbfd955f | 0.17, 0.22, 0.18 | 1.00, 0.98, 0.98 | 1.00, 1.00, 0.99 | 47, 81, 40 | 8.3, 31.1, 10.8 | 14.4, 28.5, 17.1 | 16, 16, 16 | 0.3, 0.4, 0.4 |

| the return, whose wire limit is 18.0 s | 14f354d1 | bbfd955f |
| --- | --- | --- |
| time over the wire limit | 0.198, 0.182, 0.178 | 0.161, 0.446, 0.176 |
| bytes read over the disks' data | 2.02, 2.02, 2.02 | 2.02, 2.03, 2.02 |
| sent, MiB | 64, 63, 62 | 61, 84, 62 |
| the worst guest's share | 1.00, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| longest stall, ms | 48, 27, 59 | 33, 54, 40 |
| longest handoff, ms | 18.8, 7.8, 15.8 | 9.4, 18.3, 7.0 |

The machine was not equally quiet. Its processors together waited for their host for 15, 2 and 127 s in the runs of 14f354d1, and for 3, 121 and 87 s in those of bbfd955f. A run lasted 200 to 250 s, and it is not known when in a run they waited.

- **The second reading has gone.** In the five life-size workloads the source read 1.98 to 2.07 times the data at 14f354d1, and 0.98 to 1.07 times at bbfd955f. The median time fell by 37 to 50%, and only for `life-host` do the ranges overlap.
- **A flush is one sync again.** The guest of `life-commits` caused 2.01 to 2.08 syncs for each write at 14f354d1, and 1.02 to 1.03 at bbfd955f. Its share doubled.
- The two causes were removed together, so these runs do not time each by itself. `life-idle` has no guest, and so shows the digest alone: 2.11 against 1.09.
- **One run of `life-host` at bbfd955f was worse than any at 14f354d1.** It took 2.39 times the limit, and a guest kept 0.23. The host withheld time in that run, but that does not prove the cause.
- **`protected` took 0.3 s longer,** at 2.97 against 2.69 s, and the ranges do not overlap. Its source read the data once at both commits. These disks are small, so this says little about what comparing a large standby costs.
- **The return has not changed,** apart from one slow run. It reads both copies in full, and misses its target of 0.1.

## Against 7da652d4

These are five runs of each commit, of the first command only, on another machine of the same kind. Every byte was right again. The workloads ran in the order of their names.

| median time over the wire limit | `life-idle` | `life-sequential` | `life-random` | `life-commits` | `life-host` |
| --- | --- | --- | --- | --- | --- |
| 7da652d4 | 1.10 | 1.11 | 1.49 | 1.48 | 1.46 |
| bbfd955f | 1.09 | 1.12 | 1.46 | 1.42 | 1.46 |

**The times are back where they were.** Each median lies within the older commit's range. These are all the runs:

| workload | commit | time over the wire limit | worst guest's worst 2 s | its share overall | longest stall, ms | longest handoff, ms | CPU s/GiB | guests before, MB/s | plain fio's copy, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `life-idle` | 7da652d4 | 1.07, 1.06, 1.10, 1.25, 1.10 | | | | 4.0, 3.6, 13.7, 17.5, 4.1 | 2.7, 2.7, 2.9, 3.3, 2.9 | | 2.7, 2.3, 4.1, 3.4, 3.4 |
| | bbfd955f | 1.08, 1.27, 1.07, 1.08, 1.10 | | | | 3.2, 3.6, 9.5, 4.2, 4.8 | 2.7, 2.8, 3.0, 2.9, 3.0 | | 2.5, 2.3, 3.3, 2.7, 3.2 |
| `life-sequential` | 7da652d4 | 1.09, 9.11, 1.11, 1.10, 1.10 | 1.00, 0.94, 1.00, 0.99, 1.00 | 1.00, 1.00, 1.00, 1.00, 1.00 | 18, 107, 25, 21, 23 | 4.6, 6.6, 5.5, 5.2, 4.8 | 2.9, 4.6, 3.0, 3.0, 3.0 | 300, 300, 300, 300, 300 | 2.5, 2.4, 3.2, 4.8, 3.1 |
| | bbfd955f | 1.10, 1.15, 1.41, 1.12, 1.11 | 1.00, 1.00, 0.99, 0.99, 1.00 | 1.00, 1.00, 1.00, 1.00, 1.00 | 17, 28, 28, 16, 30 | 3.5, 14.0, 5.5, 5.5, 13.9 | 2.8, 3.1, 3.5, 3.0, 3.1 | 299, 300, 300, 300, 300 | 2.5, 2.6, 4.4, 3.0, 2.9 |
| `life-random` | 7da652d4 | 1.35, 1.33, 1.61, 2.47, 1.49 | 0.99, 0.99, 1.03, 0.91, 0.99 | 1.00, 1.00, 1.06, 0.98, 1.00 | 11, 19, 15, 36, 17 | 4.2, 7.1, 5.1, 16.7, 5.2 | 3.6, 3.5, 4.1, 5.5, 3.9 | 300, 300, 287, 300, 300 | 2.8, 2.7, 3.8, 5.4, 3.4 |
| | bbfd955f | 1.26, 1.43, 1.69, 1.46, 1.48 | 0.98, 0.98, 0.81, 0.98, 0.98 | 1.00, 1.00, 0.87, 1.00, 1.00 | 18, 30, 28, 18, 14 | 10.9, 16.5, 15.5, 6.6, 5.3 | 3.4, 3.7, 4.0, 3.8, 3.9 | 300, 300, 300, 300, 300 | 3.0, 2.5, 3.6, 2.8, 3.3 |
| `life-commits` | 7da652d4 | 1.28, 1.28, 1.50, 1.74, 1.48 | 0.32, 0.26, 0.34, 0.32, 0.28 | 0.32, 0.27, 0.36, 0.33, 0.30 | 32, 9, 16, 21, 17 | 4.9, 4.8, 5.1, 15.0, 10.6 | 3.0, 3.1, 3.4, 3.9, 3.3 | 44, 50, 38, 33, 42 | 2.8, 2.5, 3.3, 5.4, 3.1 |
| | bbfd955f | 1.19, 6.75, 1.45, 1.35, 1.42 | 0.30, 0.68, 0.53, 0.33, 0.52 | 0.32, 0.79, 0.55, 0.35, 0.54 | 9, 38, 9, 8, 10 | 4.0, 10.2, 5.9, 4.4, 5.0 | 2.8, 4.0, 3.4, 3.1, 3.3 | 44, 20, 20, 34, 21 | 2.8, 32.5, 3.3, 3.1, 3.3 |
| `life-host` | 7da652d4 | 1.39, 1.31, 2.35, 1.50, 1.46 | 0.96, 0.97, 0.26, 0.93, 0.99 | 0.96, 0.97, 0.36, 0.98, 0.99 | 56, 38, 58, 27, 24 | 14.1, 10.9, 28.7, 15.0, 11.5 | 4.0, 3.7, 5.1, 4.3, 4.3 | 802, 802, 802, 802, 802 | 3.2, 2.9, 5.1, 4.2, 3.4 |
| | bbfd955f | 1.32, 16.90, 1.46, 1.37, 1.47 | 0.96, 0.05, 0.87, 0.96, 0.86 | 0.96, 0.14, 0.94, 0.96, 0.95 | 19, 1089, 24, 49, 44 | 15.3, 49.1, 17.5, 42.7, 17.9 | 4.1, 34.6, 4.6, 4.3, 4.5 | 802, 802, 802, 802, 802 | 2.9, 48.7, 3.8, 3.0, 3.4 |

**The machine had a slow spell** from the end of the second run of 7da652d4 into the second run of bbfd955f. Three workloads in a row took 9.1, 6.7 and 16.9 times the limit. Just before the last two, plain fio's copy
would have taken 33 and 49 s, where 3 is usual, so the drives were slow without Tidewater. Its cause is not known, and little time was reported as stolen. Those runs count in the medians.

### The guests of `life-host`

At 14f354d1 the worst of them kept 0.42 to 0.72 in its worst 2 s. They have recovered, but a small gap may remain: the median is 0.87, against 0.96 at 7da652d4. Over the whole move it is 0.95 against 0.97.
This time `/proc/stat` was read after each workload, for the processor time that the hypervisor had stolen during it, with its setup and its check.

| | 7da652d4 | bbfd955f |
| --- | --- | --- |
| under 0.3 s stolen | 0.96, 0.97 | 0.96, 0.96 |
| 1 to 6 s stolen | 0.93, 0.99 | 0.87, 0.86 |
| 72 s stolen | 0.26 | |
| the slow spell | | 0.05 |

- On a quiet machine the two commits are alike. On a slightly disturbed one bbfd955f was worse both times, but two runs do not show that it is more sensitive, and no cause was traced.
- 7da652d4 also collapses when the hypervisor takes much time. Its 2.35 times the limit and 0.26 closely match the 2.39 and 0.23 of the bad run of bbfd955f above, so that run is probably the machine's.
- The longest handoff was longer, at a median of 18 ms against 14, and the ranges overlap. The median handoff was 8.6 against 8.4 ms. For `life-random` it was 10.9 against 5.2 ms, and those ranges overlap too.
- Why these guests fell at 14f354d1 was not traced either. The digest's reading competed for their drive, and they recovered when it went, but much else changed too.

### The guest of `life-commits`

- **A commit writes more than it did.** During the move the source's drive got 4.0 to 4.1 bytes for each byte of the guest's, against 2.6, in every run. The commit log now writes each record twice, so that damage to the last one can be told from a torn write.
  A write of 8 KiB makes a record of 12 KiB and also goes to the image, which gives 4.0 against 2.5. That is still one sync.
- **Its shares of 0.52 to 0.68 are no gain.** In those three runs it made only 20 MB/s before the order, against 33 to 50 in the other seven. During the move it made 11 to 16 MB/s, with a median of 12.0, against 11 to 14 and 13.4 at 7da652d4.
- That halved rate, with no move and no replica, is not explained. It came in three of eight runs of bbfd955f, one of them in the slow spell, in one of three of 14f354d1, and in none of five of 7da652d4. In the five runs here plain fio made 54 to 61 MB/s beside bbfd955f.
  Requests at depth 1 [have two speeds on these drives](life-size-benchmark.md). But the record of flushes has also added changes of thread to each sync since 7da652d4, so measure that first.

## Two claims that were withdrawn

The README gave 0.03 of the wire limit for a return, which dated from before returns compared the whole disk. The page on performance said that Tidewater was at least as fast as QEMU in every pattern, which was so at 8023a96.
At 14f354d1 a disk with no replica made 2,180 flushed writes a second, and QEMU 2,760. Serving has not been measured since.
