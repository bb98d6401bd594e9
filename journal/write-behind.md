# One hash for each block, and a standby that writes behind

Date: 2027-01-10. Status: in force. [write-path-times.md](write-path-times.md) has the measurements that led to it, and the method.

## The problem

With a sync standby, writes of 1 MiB filled 0.38 of the link. The standby's thread took 560 µs for each: 230 for a CRC, a hash and the parity, in three passes over data that another core had written, and the rest
waiting for its drive, behind its own folding. At depth 32 the same wait came once for each MiB, and held the guest for a fifth of the time. Each host then hashed every block a third time, for the table.

## One hash

The table's hash has 64 bits, of which the table keeps 32. A whole block's record now has both halves where it had a CRC and an XXH3 (`volume/log/data_sum.rs`), and applying or folding passes them on (`volume/image/known_sums.rs`).
So the table's checksum also covers the block's time in memory.

| option | verdict |
| --- | --- |
| A mark in each record for its kind of checksums | It changes four stored layouts. |
| **No mark, and a reader accepts either pair** | Chosen. A wrong block passes once in 2^63. The new pair is written only once the state is stored in format 7, which the last release refuses. |
| Hashes inside `WriteOp` | Every maker of a write would change, and slicing would have to keep them right. |
| A special XXH3 for 512 bytes, with AVX2 | Built, and taken out again. It took 31 µs for a cached MiB against the library's 36. The guess that the calls were slow was wrong: the profile's time there was cache misses. |

A record that a standby has to read back from its drive, as in a catch-up, is still hashed for its check and again for the table. So is a write of a part of a block.

## Writing behind

A sync standby already acknowledged small writes from a buffer in shared memory. That now holds all that the log takes between two syncs, which is 10 MiB, and a helper writes it out meanwhile (`volume/replica/log/buffer.rs`).
Since every sync empties it, it needs no ring, and its layout and recovery have not changed. At most 4 MiB are unwritten, a host's buffers stop growing at 128 MiB, and an idle one shrinks after 2 s.

**The first version could lose flushed writes,** which a reader found before it was used. A helper that started late had the old segment's file, but saw the next segment's frames. Each filling of the buffer now has a list of its own.

## What each change gains

These are requests a second in three rounds on a quiet machine. *One hash* includes the pages from slabs.

| | 229de482 | one hash | and writing behind | and staging on a helper |
| --- | --- | --- | --- | --- |
| 1 MiB, sync standby | 1,142; 1,102; 1,046 | 1,318; 1,382; 1,294 | 1,440; 1,556; 1,489 | 1,559; 1,424; 1,456 |
| depth 32, sync standby, in thousands | 48; 52; 48 | 55; 51; 54 | 71; 63; 68 | does not apply: 63; 63; 64 |
| 1 MiB, async standby | 1,432; 1,507; 1,521 | 1,880; 1,558; 1,689 | | |
| depth 32, async standby | 96; 86; 101 | 111; 102; 109 | | |
| depth 32, no replica | 76; 80; 76 | 69; 72; 73 | | |
| commits, sync standby | 2,522; 2,367; 2,044 | | 2,432; 2,363; 2,250 | |

Staging large writes on a helper, beside the copy of the next, gained nothing and was dropped. The helper needed 313 µs for data that was in another core's cache, where the guest's thread needs 188.

## Two smaller changes

They were timed together. Commits into the holes of a new disk of 2 TiB went from 2,242, 1,792 and 2,066 a second to 3,717, 3,190 and 3,813, in runs of 2 s. Commits into written blocks with no replica went from 4,785, 4,486 and 4,946 to 4,924, 4,731 and 5,400.

- **The map of holes** marks an empty 127 MiB with one look and one write, where that took 24 system calls.
- **A lone disk's first log** has room for two seconds of the commits that have started it. One of 128 KiB was settled and lengthened three times in its first second.

## Three more tries

These are medians, with the worst run in brackets, on twelve cores of a busy machine. Runs of one build differ there by up to a quarter.

| change | pattern | without it | with it | kept |
| --- | --- | --- | --- | --- |
| The NBD server drives the exchange with a sync standby, and polls for 600 µs, as the one for vhost-user does | commits over NBD, of four runs | 1,113 (1,034) | 1,240 (1,236) | yes, for 0.27 of a core more |
| The standby makes its periodic sync before it buffers the next frame, and not after | 1 MiB, in two sittings of three runs | 1,101 (1,015); 1,279 (1,214) | 1,448 (1,046); 1,277 (1,200) | no |
| Large writes are copied 64 KiB at a time, which this C library does faster | 1 MiB with no replica | 4,423 (4,156) | 4,910 (4,903) | no, since a real guest's segments are that small anyway |
| The same | 1 MiB, in those two sittings | 1,448; 1,277 | 1,334; 1,357 | |

## Under other loads

- **Twenty busy disks** of 2 TiB, each with a standby and all moving at once (`footprint --tls --disks 20 --scale 0.25`, one run): the source's agent peaked at 574 MiB with its page cache, and mapped about 107 MiB more of `/dev/shm`. The destination took 448 MiB, and the standbys' host 416.
- **PostgreSQL with a sync standby** kept 0.64 (0.55) of its transactions with one client, and 0.79 (0.54) with eight, where 0.8 is wanted. That is the median and the worst of three runs on twelve cores of a busy machine.
- **Torture** with only power cuts and failed syncs passed two runs, with 491 power cuts, 100 failing syncs and 185,000 flushes. An earlier run of nine faults reported `MoveFaked`, for a promotion that had rightly been refused just after its standby was replaced. The checker is the suspect, but that was not shown.
