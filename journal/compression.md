# Compression that fits the link

Date: 2027-01-05. Status: in force.

## The problem

An evacuation is limited by its link, so each byte that is not sent is time saved. Streams used LZ4 whenever they had lately waited for a link.
That had been measured only on blocks that were half noise and half zeroes. It took up to eight threads for each stream, however busy the host was,
and after one incompressible piece it sent the next 31 raw.

## The codecs

`scripts/make-images` builds three ext4 images. One is a real Debian root. One is a real PostgreSQL 15 data directory, with made-up rows, their
indexes and some write-ahead log. One has made-up web and application logs, of which the rotated half is compressed already. Customers' data will
differ, and encrypted disks gain nothing.

`tidewater-bench codecs --repeat 3` gave these medians, in one thread's CPU time, for pieces of 512 KiB. Speeds are in MB/s of uncompressed data, for
Debian, PostgreSQL and the logs. The machine was busy, so they vary by about 15% between runs; the ratios do not vary. The last two columns are for equal
parts of the three images. zstd is 1.6.0, and LZ4 is `lz4_flex` 1.0.

| codec | ratio: Debian | PostgreSQL | logs | compressing | decompressing | compressing noise | MB saved in a CPU second | CPUs to fill 2.5 Gb/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| LZ4 | 2.17 | 2.26 | 2.22 | 666 / 664 / 800 | 2098 / 1991 / 2469 | 6823 | 387 | 0.9 |
| zstd -20 | 1.66 | 1.60 | 2.04 | 1104 / 1353 / 1277 | 3341 / 3806 / 3354 | 7232 | 529 | 0.4 |
| zstd -7 | 2.01 | 2.10 | 2.33 | 741 / 837 / 1064 | 2323 / 2417 / 3069 | 6958 | 458 | 0.7 |
| zstd -3 | 2.28 | 2.36 | 2.43 | 642 / 678 / 969 | 2127 / 2023 / 3028 | 6727 | 425 | 1.0 |
| zstd -1 | 2.55 | 2.72 | 2.48 | 583 / 632 / 869 | 2054 / 2073 / 3048 | 6884 | 413 | 1.1 |
| zstd 1 | 2.88 | 3.18 | 3.06 | 482 / 480 / 651 | 1476 / 1407 / 2231 | 4319 | 353 | 1.7 |
| zstd 2 | 3.02 | 3.35 | 3.11 | 359 / 384 / 576 | 1263 / 1400 / 2271 | 7374 | 287 | 2.2 |
| zstd 3 | 3.15 | 3.38 | 3.10 | 334 / 307 / 489 | 1358 / 1243 / 2102 | 5246 | 249 | 2.7 |
| zstd 4 | 3.16 | 3.39 | 3.10 | 274 / 283 / 410 | 1295 / 1271 / 2016 | 6387 | 215 | 3.1 |
| zstd 5 | 3.23 | 3.45 | 3.15 | 152 / 143 / 176 | 1287 / 1194 / 1968 | 2793 | 108 | 6.3 |
| zstd 6 | 3.29 | 3.56 | 3.19 | 96 / 89 / 146 | 1167 / 1060 / 2144 | 3583 | 74 | 9.5 |
| zstd 9 | 3.32 | 3.60 | 3.23 | 83 / 80 / 112 | 1376 / 1372 / 2266 | 2148 | 63 | 11.3 |
| zstd 12 | 3.33 | 3.65 | 3.26 | 60 / 50 / 70 | 1500 / 1397 / 2231 | 1669 | 42 | 17.3 |

Slow links have small frames, and scattered dirty blocks are compressed one by one. These are the ratios and the speeds of compressing for smaller pieces:

| codec | 32 KiB: ratios | speeds | 4 KiB: ratios | speeds |
| --- | --- | --- | --- | --- |
| LZ4 | 2.04 / 2.17 / 2.08 | 679 / 780 / 1016 | 1.83 / 1.87 / 1.73 | 668 / 805 / 908 |
| zstd -1 | 2.37 / 2.68 / 2.22 | 555 / 637 / 898 | 2.10 / 2.25 / 1.81 | 439 / 534 / 589 |
| zstd 1 | 2.65 / 3.01 / 2.71 | 474 / 509 / 769 | 2.46 / 2.67 / 2.23 | 291 / 291 / 392 |
| zstd 3 | 2.74 / 3.09 / 2.72 | 356 / 391 / 452 | 2.51 / 2.66 / 2.24 | 238 / 255 / 309 |
| zstd 6 | 2.87 / 3.18 / 2.77 | 104 / 114 / 152 | 2.57 / 2.71 / 2.28 | 86 / 85 / 122 |

Streams use five of these. Level -1 is about as fast as LZ4 on large pieces and sends 14% less, so it suits any link. Level 1 is used up to 6 Gb/s, level 3
up to 3 Gb/s, and level 6 up to 300 Mb/s. Higher levels gain about 1%. LZ4 remains for peers of the previous version, and for a host whose budget is
nearly spent, because it is the cheapest on small pieces. Levels below -3 save somewhat more in a CPU second, but mostly compress worse than LZ4.

## The design

- **One budget of CPU time for each host** (`mirror/pacing/cpu/`). A quarter of the CPUs must stay idle, and compression gets half of those that are idle
  beyond that, up to six. The budget is a token bucket, and a fuller bucket allows a stronger codec. The choice therefore needs no model of the codecs' speeds.
  At most eight threads compress at once, and a batch that gets no turn is sent raw without waiting.
- **A batch is compressed only while the link is full** (`mirror/sender/compressor/choice.rs`). If compressing cannot keep up, raw batches fill the rest.
- **Compression pauses if it does not pay.** A stream compares the link's time that it has saved with the time for which the link stood idle. If the balance
  turns negative, it sends raw data for 0.25 s, and for up to 8 s if that keeps happening. In the unit tests' model, compression that is slower than the link
  costs under 2% of a long move.
- **Incompressible data is tried ever more seldom**, down to one batch in 64. Before, it was one piece in 32.
- **The receiver decompresses up to four frames at once**, while earlier ones are written. It pays from its own host's budget. When that is spent it says so,
  and the sender sends raw data for a second. It can say so only to a sender that has used zstd, since older versions do not know that reply.

Threads of the lowest scheduling priority were the other way to spare guests, and were not built. That priority counts only within a control group, and
guests run in another. A starved thread would also hold up the mirrored writes behind its batch.

## Evacuations

`lab/workloads/realistic.json` moves one disk of each image under writing guests, with TLS, and checks every byte. The target is at most 0.85 of the time with
`--compression lz4` at 2.5 Gb/s.

**These runs shared 32 CPUs with 45 to 110 other runnable threads.** Compression turns itself off on such a host, so the budget was fixed with
`--compression-cpus 6`. The disks were a quarter to nine tenths of their full size. Cells with several runs read "median (worst)".

| link | code | runs | seconds: auto | LZ4 | raw | auto over LZ4 | sent over data: auto | LZ4 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.5 Gb/s | 3d804c2 | 1 | 4.22 | 5.53 | | 0.76 | 0.35 | 0.48 |
| 2.5 Gb/s, rate not configured | 3d804c2 | 1 | 4.55 | 5.78 | | 0.79 | 0.36 | 0.49 |
| 2.5 Gb/s | 3d804c2 | 1 | 6.13 | 6.14 | 11.1 | 1.00 | 0.38 | 0.49 |
| 2.5 Gb/s | 85cd904 | 3 | 6.11 (6.19) | 5.57 (6.36) | | 1.10 (1.12) | 0.38 | 0.48 |
| 2.5 Gb/s, images on tmpfs | 85cd904 | 3 | 5.82 (6.78) | 5.64 (5.68) | | 1.04 (1.20) | 0.38 | 0.48 |
| 1 Gb/s | 85cd904 | 3 | 6.34 (6.42) | 7.25 (7.44) | | 0.87 (0.89) | 0.38 | 0.51 |
| 10 Gb/s | 3d804c2 | 1 | 2.41 | 3.05 | 5.12 | 0.79 | 0.41 | 0.48 |
| 10 Gb/s | 85cd904 | 2 | 6.05 at worst | 5.98 at worst | | 1.17 at worst | 0.96 | 0.92 |

The worst guest kept at least 97% of its throughput in each of these runs. zstd sent 0.73 to 0.79 of LZ4's bytes at 1 and 2.5 Gb/s, but the time followed only in the runs
in which the link was the limit. In a traced run of the other kind, a batch that needs 1.5 ms of CPU time took 3.5 ms on average and up to 28 ms, and the
stream spent over half of its time waiting for its next batch. The rules of the two commits were equally slow when they were alternated under that load, at 6.8 s and 6.3 s.

Two more cases were compared with the code from before zstd:

| case | now | before |
| --- | --- | --- |
| incompressible data at 25 Gb/s (`life-idle`, five runs), in CPU seconds a GiB | 1.28 (1.30) | 1.29 (1.31) |
| no idle CPU and no fixed budget, at 1 Gb/s, over the wire limit | 1.04, with nothing compressed | 0.57, with LZ4 |

The last row is the price of leaving guests their CPUs. An operator who would rather have the speed can give `--compression-cpus`.

## What failed, and wrong guesses

- **Compressing for 500 ms after any wait for the link** (3d804c2) was the old rule. At 25 Gb/s a burst is enough to cause such a wait, and eight threads cannot
  compress at that rate. One run took 2.30 s, against 2.18 s raw. The time is now 10 ms, which changed nothing at 1 Gb/s (5.81 s against 5.89 s). In later runs at
  25 Gb/s the machine could not fill the link, and almost nothing was compressed. Whether compression gains at that rate on an idle machine is not known.
- **Paying the link in advance for a batch's expected size** (c9b753a), and not for its full size with a refund later, was meant to keep more batches under way.
  In four alternating runs it took 6.02 s against 6.27 s, which is within the noise. It sent 0.47 of the data against 0.40, and needed 29 MiB more memory. 392503b removed it.
- The guess was that zstd buys its ratio with much more CPU time. For each byte saved, level 1 costs only a tenth more than LZ4.

## Left out

Mirrored writes are never compressed, because a guest may be waiting for them. A move's own `--limit` does not turn compression on. The planner's estimates
assume that nothing compresses. The budget sees a control group's CPU quota only as a lower number of threads.
