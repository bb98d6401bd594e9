# The copy path

Date: 2027-01-04. Status: partly superseded. [direct-io](direct-io.md) replaces its choice of cached or direct I/O.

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
is in flight, where the page cache had let the kernel queue many. That was our explanation, and it was wrong: see below.

## Syncing the source

Tracking syncs the image every 2.2 s. One `fdatasync` queues all of a random writer's dirty pages at once, ahead of every other guest's
flush, so the image is first written back 2 MiB at a time. This went in together with eager mirroring; the two took `random`'s longest
stall from 54 or 75 ms to 21 ms.

## Compression

[compression.md](compression.md) has replaced the first rule, which was to use LZ4 whenever a stream had lately waited for a shared link.

## Huge pages, io_uring and wake-ups

**The problem.** `sparse` took 1.3 times the machine's limit, and a profile of `idle` showed half a second in 8 GiB for pinning pages and
over a second for waking the receiver once a packet. Five changes were built together, each with a switch, in 9c090a1
(`TIDEWATER_EXPERIMENT`); 0ff6026 removed the two that lost. The worse of two runs each, as seconds and CPU seconds a GiB:

| | `sparse` | `idle`, 3.2 GiB | the same on tmpfs |
| --- | --- | --- | --- |
| before | 3.53; 2.31 | 4.56; 1.04 | 2.13; 1.99 |
| huge pages, ring reads, gathered reads and an early checksum | 2.44; 1.82 | 2.74; 1.03 | 2.14; 1.87 |
| without huge pages | 3.74; 1.75 | 5.05; 1.19 | 2.00; 1.69 |
| without ring reads | 3.32; 2.94 | | |
| without gathered reads | 2.44; 1.89 | 3.12; 1.24 | 2.28; 1.93 |
| without the early checksum (**kept**) | 2.23; 1.61 | 3.01; 1.08 | 2.15; 1.84 |
| with ring writes as well | 2.36; 1.85 | 3.22; 1.17 | |

- **Buffers cut from huge pages** gave nearly all of the gain in time. We had added them to save a little CPU. A megabyte of small pages is
  256 segments, and this device takes 254 in a request, so the likely cause is that it now gets fewer and larger ones.
- **Reads through io_uring** are waited for at once, so they add no depth. What they add is that ext4 drops the file's lock when the request is
  submitted, which makes direct reads possible under a busy guest. They are used only where the cache has little of the range, and nothing dirty.
- **Writes through io_uring**, several at once, were what we expected to mend `sparse`. They gained nothing, and fio agreed: 1 MiB direct writes
  ran at 1.7 GB/s at depths 1 and 8. They also have a hazard, in that a killed agent's writes could land after its successor's.
- **Gathered reads** set the socket's low-water mark to the rest of the frame.
- **The checksum on the reading threads** left the sender's copy to fetch the data into its own cache again.

## When neither link nor disk is the limit

**The problem.** On tmpfs one move reached 11 Gb/s, and `sparse` cost over 0.6 of QEMU's CPU. We guessed at the receiver's single write into fresh
pages. That was half of it: mending it alone gained next to nothing, because a profile showed the sending thread to be as busy. Half of that
thread's time was BBR, these machines' default, setting a timer for each burst of packets. Timers are dear in a virtual machine.

All of this section ran on virtual machines of 8 cores, whose speed drifts, so compare only within a table's row. They give free
memory back to their host, and using it again costs a second a GiB or more. So for `idle`, another process touched 5 GiB and freed it
as each move began. Without that, the first row below read 8.4 s and 5.8 s. Cells are medians of three alternating runs: seconds; CPU seconds a GiB.

| | before (a78e2b5) | with both changes (b434259, b4503b7) | QEMU, forceful |
| --- | --- | --- | --- |
| `idle`, 4 GiB on tmpfs | 3.17; 1.75 | **1.54; 1.19**, which is 22 Gb/s | |
| with TLS | 2.50; 1.90 | 2.20; 1.58 | |
| on a host with CUBIC, where only the huge pages differ | 2.52; 1.46 | 1.64; 1.25 | |
| that with TLS | 2.32; 1.81 | 2.33; 1.73 | |
| `sparse`, on ext4 | 1.88; 1.46 | 1.86; **1.19** | 2.71; 2.13 |

**No pacing on a short path.** A stream that would get BBR uses Reno if its handshake took under 0.5 ms. It gains nothing on a host without BBR.

- Switching after connecting got under half of the saving on `sparse`: the socket stays paced. So it starts with Reno, and goes back if the path is long.
- CUBIC was tried first. But where BBR is the default, choosing it takes a capability that the service doesn't have.
- The path is judged once for each connection. A route with `congctl bbr` keeps BBR.
- We feared for guests on a full link. At half scale, `crowded` took 1.24 times its wire limit either way, and 1.20 against 1.19 with `--no-uplink`. Its worst
  guest's worst 2 s was better in those two comparisons, and no better in two earlier ones; its p99 was up to 4 ms higher. One run each
  of `flushy` and `standbys` showed no change in time, guests or lag.

**Huge pages for an image on tmpfs.** This does nothing for any other file system. Gb/s into a new file, from a small test program:

| threads | 1 | 4 |
| --- | --- | --- |
| `pwrite` | 15 | 17 |
| `fallocate` first | 16 | 14 |
| through a mapping | 6 | 16 |
| `MADV_COLLAPSE` first (b434259, with one thread) | 9, on memory that we think was cold; 75 with two | 86 |

Only a hole that one write covers entirely gets a huge page, so holes stay holes. A frame is half of one, so a receiver that keeps up gets none.

**That was taken out again.** The figures above are with memory that had been touched beforehand. In the benchmark as it stands, on a virtual machine that
hands free memory back to its host, the move took 11.1 s with huge pages and 2.2 s without. We think that each fresh one must first be fetched from the host.

**What is left** of the 25 Gb/s: the sending thread is busy for 1.3 s of the move, in TCP and the checksum, and the writer for all of it.
**The checksum** stays under TLS too. TLS does make it redundant on the wire, but it is about 5% of the CPU there, and not worth a second kind of frame.
Sending without a copy was not tried; the copy and its pages were 6% of `sparse`'s profile.

## Several connections

92943bb deals the stream's bytes in turn to several connections, each with a thread at both ends, and puts them in order again
(`TIDEWATER_EXPERIMENT=lanes=2`); f75bc15 removed it. `idle` on tmpfs as above, with huge pages:

| connections | plain | TLS |
| --- | --- | --- |
| BBR: one | 2.80; 1.79 | 2.61; 1.89 |
| two | 1.78; 1.74 | 1.91; 2.25 |
| four | 1.84; 1.99 | 1.98; 2.50 |
| CUBIC: one | 1.64; 1.25 | 2.33; 1.73 |
| two | 1.70; 1.59 | 1.95; 2.17 |

Most of what they gained was spreading BBR's timers over more threads. Without those, they win only under TLS and above 15 Gb/s: 16% of the time, for
25% more CPU, part of which is this version's extra copy at each end. There the planner's second move already uses what the first leaves. Keeping them
would also have meant teaching rate discovery about several sockets, and tying each connection to its stream. Paths that limit each flow were not tried.

## Guests that read

In `mixed`, two guests that read at random fell to 0.35 of their throughput. Their reads were setting off the kernel's read-ahead, 8 MiB on this
machine, which takes any read that follows cached pages for part of a sequence. Reads that don't continue the last one, and the copy's own,
now use a descriptor with read-ahead off: 0.84. What is left looks like queueing at a device that is nearly full.

## Vast images on ext4

`vast` took 6.5 times its wire limit, with stalls of 10 s and more. Two thirds of all CPU was in syncs, mostly in ext4's search for free blocks.
It sets up to 8 MiB aside around each allocation, so scattered writes into 2 TiB of holes soon set aside the whole file system. With no
Tidewater at all, eight processes that wrote under 1 GB in this way got `ENOSPC` from `fdatasync`, with tens of gigabytes free.
So this could have failed a disk, not just slowed it. Blocks that are allocated by `fallocate` are not rounded up, so an isolated write to an
image of 64 GiB or more now asks for its own first.

| `vast` | time / wire limit | longest stall | CPU s/GiB |
| --- | --- | --- | --- |
| before | 6.5 | 10.6 s | 162 |
| admitting no more while moves linger | 5.1 | 14.9 s | 103 |
| and exact allocation | 1.34 | 12 ms | 9.0 |

A first trial with three files showed no difference, and nearly ended the search.

## Memory

Twenty 2 TiB disks with every leaf dirty need 1,280 MiB of bitmaps, and the source peaked at 2,515. Each move could also hold a window of
32 MiB and two batches of 16. Windows and batches now share 128 MiB each for a host.

## The trip back

Timing it showed two faults. A disk that had been imported was sent back whole, since its stale copy is the operator's file and may not be taken over.
And comparing ran at 350 MB/s, on one thread and through the cache, which on a fast link is slower than sending everything.

| for an imported image | why not |
| --- | --- |
| take the file over | it is not ours to write |
| copy it first | half an hour of silence for 2 TB, unless the file system can clone |
| **read it during the comparison, and keep the blocks whose hashes match** | |

| 2 GiB at 2.5 Gb/s, one run each | before | after |
| --- | --- | --- |
| back to an imported image | 7.4 s; 2,084 MiB sent | 5.9 s; 113 MiB, of which the guest wrote 104 |
| back to a copy of Tidewater's own | 6.0 s; 113 MiB | 3.0 s; 85 MiB |

The first version (a084647) wrote a sequential guest's data at the wrong offset if comparisons came between two of its writes. All 600 tests passed,
since the simulation hands the receiver one frame at a time. A review found it, and a test now holds batches against single frames.

The seed is held only in memory, so a destination that restarts midway is sent the rest.
