# The copy path

**The problem.** The baseline took 18.8 s and 5.3 CPU seconds a GiB to copy 8 GiB with no guest, and stalled a guest for 262 ms. It
copied everything into the page cache at both ends, allocated a fresh buffer for each frame, and received nothing while it wrote.

One run each, on a machine whose disk copies about 600 MB/s. The rivals are in f142a75, behind `TIDEWATER_EXPERIMENT`; 9fa7246 removed them.

| `idle`, 8 GiB | time | CPU s/GiB | peak memory |
| --- | --- | --- | --- |
| baseline | 18.8 s | 5.3 | 160 MiB |
| pooled aligned buffers, direct I/O, writing while more arrives (49febcb) | 12.8 s | 1.6 | 52 MiB |
| QEMU, same run | 12.8 s | 2.3 | 266 MiB |
| a parallel direct copy, same run | 15.4 s | | |

The three changes went in together, so we don't know each one's share.

## Direct or cached reads, under a guest

| `random` | time / wire limit | worst 2 s | longest stall |
| --- | --- | --- | --- |
| always direct | 1.36 | 0.26 | 1,493 ms |
| direct only while the guest is quiet, else cached and dropped at once (kept) | 1.32 | 0.97 | 54 ms |

Our reading of it: a direct read first writes back the guest's dirty pages in its way, and ext4 keeps writers out until it ends.

## What it cost

`sparse` got slower in that first comparison, from 2.5 s to 3.5 s. Its pieces are not adjacent, so each is one direct write, and only one
is in flight, where the page cache had let the kernel queue many. io_uring would allow several; it was not tried.

## Syncing the source

Tracking syncs the image every 2.2 s. One `fdatasync` queues all of a random writer's dirty pages at once, ahead of every other guest's
flush, so the image is first written back 2 MiB at a time. This went in together with eager mirroring; the two took `random`'s longest
stall from 54 or 75 ms to 21 ms.

## Compression

LZ4, on copied blocks, only while the stream has lately waited for a shared link, and with a rest of 31 pieces after one that doesn't
yield. A move's own `--limit` doesn't turn it on.

## Not tried

io_uring, and several connections for one move. The second matters with TLS, where one connection carries about 1.5 GB/s.
