# A host's threads and memory

Date: 2027-01-05. Status: in force.

## The problem

A host with 20 busy disks of 2 TiB, moving and protected, should stay within 512 MiB, page cache included, and within a fixed number of
threads. Every connection, stream and lane had a thread, and each of those could start 512 more for blocking work. One guest could reach that
number alone, by sending many trims or flushes at once.

## The options

| option | verdict |
| --- | --- |
| One runtime whose threads steal each other's tasks | A blocked thread would delay nobody else. But a request would change threads between its socket, its io_uring and its reply, and each change costs about as much as a fast drive's answer. It was not built. |
| A few threads, each owning some disks | A guest follows its disk to other hosts, and a connection may come before its disk. It was not built. |
| **A thread for each connection until a pool is full, and then the thread with the fewest** | Chosen. A small host behaves as before, and a request still never changes threads. |
| Move a connection to another thread when its own is busy or stuck | A connection's sockets, timers and transfers all belong to its thread. It was not built. |

## The limits

Threads start when they are needed, and end when they are idle. A *helper* is a thread for blocking calls. Where the table says "for each drive",
only connections to the same drive share a thread. Guests whose disks are on other hosts when they connect count as one more drive.

| work | threads | helpers for each |
| --- | --- | --- |
| guests on vhost-user-blk, for each drive | 8 | 8 |
| guests on NBD, for each drive | 32 | 8 |
| guests that other hosts forward, for each drive | 8 | 8 |
| streams that are sent, for each drive | 8 | 12 |
| streams that are received, for each drive | 16 | 8 |
| lanes, in each direction | 6 | none |
| lending a standby to an owner that is rebuilt, or sending snapshots, for each drive | 8 | 8 |
| filling new disks, or receiving snapshots, for each drive | 4 | 12 |
| trackers, for each drive | 4 | 8 |
| transfers that an io_uring cannot make, for each file system | 8 | none |
| decisions, reports and the copies' small files | 1 | 512 |

The kernel adds up to four workers to each thread that has an io_uring, or two to a helper, and a helper that compares blocks briefly starts threads of its own. The
limits are judgements. Their sum is far above what a host uses, because a helper exists only while a call blocks.

## What neighbours do to each other

- **A busy guest** gives up its thread after each batch of 16 requests or 128 KiB. Guests that share a thread share one core.
- **A slow or hung file** has at most 128 transfers in its thread's io_uring, and other files are counted apart. One disk's guests use at most two
  helpers for flushes and two for trims. Such work may take six of a thread's helpers, so two hung disks can keep their neighbours' flushes waiting.
- **A hypervisor that stops** halfway through a message, or that reads no replies, blocks nobody (`vhost/message.rs`).
- **A thread that blocks stops all of its connections.** That is the price of the bound. Staging a write could block on a file system that has hung ([it no longer does](bugs/exports-11-blocked-staging-keeps-promoted-guest.md)), a
  guest's memory may have been swapped out, and a hypervisor that means harm can supply memory or descriptors that block. A new connection that such a
  thread has not started within 500 ms goes to another, which does not count against the limit. The stuck thread's connections stay where they are.

## What went wrong

**Bounding the helpers could have deadlocked, in two ways.** A trim on a helper waits for an earlier write, which may need a helper itself. Transfers
therefore have threads of their own. And a flush on a helper waits for the tracker's logs, whose holder may need a helper. Such work
therefore never takes a thread's last two.

**Some things were still shared between drives.** Three copies on a drive that hung could take every permit to start a copy. One such copy kept all others from storing their
positions, which would have hidden a rollback. NBD connections shared threads across drives. Each of these now belongs to one drive or one copy. An import also read every drive, and now remembers what the others hold.

**Streams that shared a thread could delay each other for long.** A new stream made its logs on that thread, which takes several syncs, and two streams that hash or compress could
keep all twelve helpers for a whole pass. A stream is now opened on a helper, and a helper that hashes or compresses lets other work go first after 64 batches.
A stream still looks up its image's extents on its own thread, so an imported volume that hangs could stop other streams of its drive,
until [threads were grouped by the image's volume too](bugs/exports-10-hung-volume-stops-other-disks-guests.md).

## An idle agent's threads

An idle agent had come to have 7.6 threads, of which 5.2 were the runtime's helpers for small blocking calls, and 1.4 the kernel's workers for io_uring. Those calls now take turns on one thread,
and go elsewhere only if it keeps them waiting for 200 ms (`agent/chores.rs`). That alone left 3 threads. Keeping the main thread's transfers at the start off its own io_uring left 2.

## Memory that grew with the moves

The memory was free, but glibc kept it. One agent had 109 arenas with over a megabyte at the top of each, which made 70 MB for 3.2 MB in use.

| mean of six agents at rest, MiB | after 312 moves | 624 | 936 | 1,248 |
| --- | --- | --- | --- | --- |
| before | 30 | 52 | 62 | 70 |
| with 16 arenas | 20 | 24 | 27 | 28 |

The first guess was a trim, which by itself only took 68 MB to 62. With both (`agent/memory.rs`), and twice the disks, an agent had 32, 34, 32 and 35 MiB after each quarter of 18,432 moves.

Fewer arenas could make threads wait for each other. These are two alternating runs of `tidewater-bench serving` and `evacuate`, on a starved machine of 32 cores. They rule out a large cost, but not one of 10%.

| | 256 arenas | 16 arenas |
| --- | --- | --- |
| random writes at depth 32, thousands a second | 56, 68 | 54, 57 |
| the same with a sync standby | 27, 31 | 29, 29 |
| flushed writes from 16 jobs, thousands a second | 14, 21 | 20, 22 |
| an evacuation's CPU time, s for each GiB | 2.69, 2.63 | 2.59, 2.61 |
