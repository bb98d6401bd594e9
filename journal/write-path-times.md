# Where a guest's write spends its time

Date: 2027-01-10. Status: measurements. It follows [commit-timeline.md](commit-timeline.md) and [one-flush.md](one-flush.md).

## The method

Probes write each step's time to a file that both agents map. The commit "Add probes for a write's timeline" has them, with the scripts that read them.
The runs are of `tidewater-bench serving --tls --guests vhost --size-gib 1`, in release builds, on a quiet virtual machine with 32 cores. Each host has a loop device in memory, and the link carries 25 Gb/s.
On that machine **waking a thread costs the waker 15 to 30 µs, and the woken one about as much.** A loop device is made of kernel threads, so a durable write alone has four such wake-ups.

## One commit, on 229de482

These are µs. Each cell has the median commit, and in brackets the median of the slowest 1%. *Drive* runs from the submission to the end of the owner's durable write, as its thread sees that.

| fast drive | no replica | async standby | sync standby |
| --- | --- | --- | --- |
| computing: staging and encoding | 13 (15) | 15 (16) | 17 (18) |
| sending the write | | | 39 (39) |
| drive | 120 (516) | 120 (634) | 156 (279) |
| waiting for the guest's flush, after that | 0 | 0 | 15 |
| the second round trip, or else the answer | 10 (67) | 10 (129) | 115 (528 with the row above) |
| waking the guest, until its next write | 40 (149) | 40 (321) | 50 (114) |
| **all** | **183 (747)** | **185 (1,100)** | **392 (978)** |
| the mean | 208 | 224 | 423 |
| the limit | 160 | 160 | 305 |
| QEMU's mean, with no replica | 193 | | |

| flush of 1 ms | no replica | async standby | sync standby |
| --- | --- | --- | --- |
| computing | 21 (23) | 21 (26) | 23 (31) |
| sending the write | | | 39 (52) |
| drive | 1,369 (2,495) | 1,364 (2,252) | 1,435 (2,778) |
| the second round trip, or else the answer | 23 (495) | 24 (858) | 225 (1,866) |
| waking the guest | 36 (141) | 38 (51) | 34 (283) |
| **all** | **1,449 (3,154)** | **1,447 (3,187)** | **1,756 (5,010)** |
| the mean | 1,531 | 1,530 | 1,907 |
| the limit | 1,405 | 1,402 | 1,575 |
| QEMU's mean, with no replica | 1,376 | | |

The limit leaves out all of the agents' own work, and all that is slower than usual. It is the drive and the waking of the guest. With a sync standby and a slow flush it also has three sends, of 35 µs each until they are read.
With a sync standby on the fast drive, **the drive is not on the critical path at all.** Two round trips are, because the guest sends its flush only once its write has been answered:

| µs since the write was taken | |
| --- | --- |
| 46, 70 | the write has been sent; read |
| 97, 127 | the standby has begun to submit it; has submitted it |
| 158, 180, 227 | its acknowledgement has been read; the guest has been interrupted; the flush is taken |
| 212, 251 | the owner's drive has finished; the standby's has |
| 283, 306, 338 | the position has been sent; read; and its acknowledgement read |
| 361, 392 | the guest has been interrupted; the next write is taken |

That limit is four sends of about 45 µs, and two wakings of the guest of 69 and 54.

**Why the slowest were slow.** With no sync standby, the image's writes of earlier commits ended during 54 to 73% of them, against 1% of the middling commits on the fast drive and 27% on the slow one. The device has one worker, so the
log's write queues behind them. With a sync standby, a further sync of background work began during 21% of them on the fast drive and 76% on the slow one, against none of the middling ones.

**What stands in the way.** Commits are within 1.03 to 1.3 of these limits. With no time of its own the agent would reach 1.2, 1.2 and 0.63 of QEMU on the fast drive, where the targets are 1.4, 1.3 and 0.7, and 0.98, 0.98 and 0.87 on the slow one, where they are 1.0, 0.9 and 0.8.
So four of the six targets need fewer wake-ups, and not less work:

- The durable write goes through a ring that [records its result](bugs/volume-6-kill-during-failing-sync.md), and so through two more kernel threads than `fdatasync`. A drive with FUA needs none of them.
- The flush needs [a round trip of its own](parallel-flush.md), so that a rollback of the owner shows, and a replaced owner answers nothing.

By this timeline, a standby that acknowledged before it submitted would save 28 µs on the fast drive, and lose 25 on the slow one. It was not built.

## Many writes at once

These are shares of each thread's time, in percent, with the median time of one step in brackets. *After* is with [one hash and writing behind](write-behind.md). A step at depth 32 is 16 writes.

| with a sync standby | depth 32, before | after | 1 MiB, before | after |
| --- | --- | --- | --- | --- |
| requests a second | 47,550 | 57,386 | 1,163 | 1,429 |
| the guest's thread: copying from the guest | 5 | 6 | 21 (176) | 28 (192) |
| hashing and staging | 15 | 16 | 32 (278) | 28 (188) |
| planning and sending | 28 (81) | 27 (61) | on other threads | |
| answering | 10 | 11 | under 4 | under 4 |
| waiting for the standby | 21 | 13 | 30 | 26 |
| waiting for the guest | 15 | 20 | 12 | 11 |
| the standby's thread: hashing, and its log | 20 (24) | 10 (22) | 71 (560) | 52 (278) |
| the slowest 1% of those steps, in µs | 1,009 | 92 | 1,321 | 791 |
| its folding thread | 48 | 49 | 38 | 36 |
| the limit, in requests a second | 96,000 | 96,000 | 2,190 | 2,550 |

That limit is the rate at which the guest's thread would never wait. The link carries 2,850 MiB a second.

With no replica that thread never waits. At depth 32 it makes 78,000 writes a second. A profile gives the kernel 44% of it, of which 17 points are wake-ups of the device's worker and of the guest, and no function of the agent's more than 2.2%, apart from copying memory.
With 1 MiB it makes 4,789, and spends 51% on the copy from the guest and 39% on hashing and submitting. One core of this machine copies a MiB in 25 µs within its cache, and in 90 to 120 from memory.

**What stands in the way.** Four writes of 1 MiB are in flight, and each passes the guest's thread, the stream's, two lanes and the standby's thread in turn. None of them is busy for more than 56% of the time, so the rate is four over that latency.
The standby also still syncs on its own thread after every 8 MiB, which takes it 15% of its time. At depth 32 the target of 1.7 times 7fea7fea's rate is above QEMU's with no replica, and needs a guest's thread with half of its present work.
