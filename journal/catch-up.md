# A standby under a fast random writer

Date: 2027-01-05. Status: in force.

**The problem.** At 75,000 random writes a second, one pause of 2 s put a standby behind for good. A catch-up was staged in the spill, a sparse
file, so every block filled a hole, which ext4 does 37,000 times a second. The stream then stood still while the spill was applied to the image,
one block at a time. Meanwhile the owner's mirror queue overflowed, which forced the next catch-up.

## Staging a catch-up

| option | cost |
| --- | --- |
| the spill, written at depth | depth does not speed up holes, so the guest still writes twice as fast |
| a dense file with an index in memory | about 30 bytes a block: 135 MB after a pause of a minute, and no bound |
| the journal alone | it grows with every rewrite, without end if the guest outruns the link |
| the journal, and the spill once that is wasteful (chosen) | up to twice the space of the blocks, plus 1 GiB; moving to the spill stops the stream |

A catch-up is now one long recovery point in the journal. A checkpoint inside it stores the journal's length, and the next stream goes on from
there. The catch-up moves to the spill only when it has outgrown that bound, or when a comparison by hash reads a block that it has written.

## Folding

The journal used to keep its writes in memory, and the stream applied them at each durable point. Now another thread reads durable points back from
the file and folds them into the image, 4 MiB at a time. A point counts as soon as it is durable in the journal, because a restart would fold it too.
So the lag ends with the catch-up's arrival, and the image follows at whatever rate the drive has to spare.

That has a price. A promotion, a new reader and a restart of the agent must all wait until the image has reached the point. The wait is bounded: the
stream may be 256 MiB ahead of the image, and after a catch-up it may append only as fast as folding proceeds.

Only the first 12 MiB of each of the journal's two files stay in the page cache. The rest is dropped once it is synced, and a long file is truncated
when it is retired. A short one is kept, so that a sync standby's flush overwrites blocks and does not wait for the file system's journal.

## Readers

Old blocks for a reader were saved in a sparse file, one at a time, each after a search for the next hole. On a full image that search walks to the end
of the file. A search now stops at the end of its range: it asks `FIEMAP` for 128 extents, or without that probes each block of up to 1 MiB.
Holes are still taken only from `SEEK_DATA`. Old blocks are read in batches and appended to a dense file. Its index is bounded by the reader's limit of 4 GiB.

## The owner's memory

Each standby could queue 64 MiB, and have as much again in flight. The busy async standbys of a host now share 64 MiB, with at least 2 MiB each.
A queue that outgrows its share turns into dirty blocks. A sync standby keeps its whole queue, which its waiting guest bounds.

## A move while the standby is behind

The cutover message listed at most 262,144 runs, which is 3.5 s of such a guest, and silently left a longer list out. The standby was then compared by hash.

| option | cost |
| --- | --- |
| merging the nearest runs until the list fits | halving a list of 500,000 resends about 300 GB of a 2 TiB disk |
| sending the list before the pause, and its changes at the cutover | a second record of changes; it is the way to a short pause, and is not built |
| sending distances instead of block numbers (chosen) | the pause grows with the list |

One frame now holds 2.7 million scattered blocks, which is 36 s. Beyond that the standby is still compared by hash, and the source logs a warning.

## Measured

These are single runs on a machine that was busy with builds, with fio over NBD asking for 75,000 random writes a second. Each host had ext4 on a loop
device in memory. The disk had only 2 GiB, all written before, so a long pause leaves far less to resend than it would on 2 TiB, and in longer runs.

| run | writes a second | lag before | back within 1 s after | image up to date after |
| --- | --- | --- | --- | --- |
| a pause of 2 s | 69,000 | 0.1 to 0.3 s | 2 s | 7 s |
| a pause of 60 s | 74,900 | 0.2 to 0.3 s | 3 s | 21 s |
| a pause of 2 s, with a reader | 72,000 | 0.1 to 0.3 s | 3 s | not until the guest stopped |
| the same, with the machine overloaded | 48,000 | 0.1 to 0.3 s | 3 s, but 8 s later it fell behind again | not within 16 s |

A reader makes each block cost a read and a write, one phase after the other, which is about all that such a drive can do at this rate. Overlapping those
phases is the next thing to try. [Later runs](earlier-performance.md#standbys) on a slower processor and a disk of 4 GiB fell 4 to 6 s behind with a reader. The pause of a move whose standby is far behind was not measured.

Twenty standbys of 128 MiB, whose guests wrote twice what the link carried, took 203 MiB on the owner and 64 MiB on their own host, and the guest that was
looked at kept its rate. Before, with disks of 256 MiB, the figure was 1.5 GiB. That leaves out the journals' page cache, of up to 24 MiB and one unsynced part for each standby.

## Wrong guess

Moving the fold to another thread seemed enough. But while the receiver passed on each 4 KiB write by itself, each became a record with its own system calls,
and folding fell behind a guest at 58,000 writes a second. A batch of small writes now shares records of 256 KiB.

## What a second reader found

- **A retried promotion could lose flushed writes.** An I/O error left the staging area unknown, the retry took that for empty, and the next start folded
  the journal over the guest's writes. An unknown area is now read again.
- **A comparison with zeroes trusted the image's holes.** It missed a point that had not been folded, and also an unfinished catch-up, which the spill had
  hidden in the same way before. The rule that was missing is that a hole in the image speaks for the copy only where nothing is staged. Every
  use of the image's holes on the receiving side was then checked against that rule, and the seed is no longer read once there is a recovery point.
