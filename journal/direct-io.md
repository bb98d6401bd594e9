# Images bypass the page cache

Date: 2027-01-05. Status: in force. It replaces the choices of cached or direct I/O in [data-path](data-path.md) and [device](device.md).

## The problem

The page cache helps only a disk that fits in it. On a disk ten times the memory, nearly every random write is a request of its own
all the same, and only the costs remain. Those were gigabytes of dirty pages in memory that belongs to VMs, stalls that no meter saw, sectors that
could tear during write-back, and some 900 lines that guessed at a queue which the kernel hides. A flush of a tracked disk also waited for two
syncs in series. [earlier-performance](earlier-performance.md) has the figures before and after.

## The decision

Every read and write of an image is an `Operation` that is submitted to its file, and goes to the device with `O_DIRECT` through an io_uring.
The simulation implements the same call, and completes the operations of a batch in random order.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Which thread does the I/O? | The thread that wants it, on a ring of its own. A guest's read or untracked write never leaves its connection's thread. | A few threads for the host, each owning some disks, would bound the threads. But staging a write, looking for holes and the intent log's sync still block, so one hung file system would stop the guests of other disks. It was not built. |
| Is an untracked write staged? | No. It is acknowledged when the device has it, so a disk with no replica has nothing to recover. | Acknowledging from memory is faster at depth 1, but all 40,000 disks would need a staging log and its recovery. It was not built. |
| Where are tracked writes staged? | In the same unsynced files as before. | Shared memory saves a copy. But it does not outlive a container, and an agent keeps everything under `--data`. |
| What orders overlapping operations? | A lock on ranges, which the ring's table holds until the kernel has finished. | A lock in the caller would be released when its future is dropped, while the write is still in flight. |
| What about a write that is smaller than the device's block? | The rest of its blocks is read under the write's lock, and they are written whole. | At first it went through the page cache, with a sync each. That is still done in the last block of a file that ends inside it, and on a file system without direct I/O. |
| What stops a killed agent's late write? | Its successor waits for a lock on the very descriptor that the ring writes through. | A lock on the directory is released before the ring's writes have ended. |

The ring's driver does not poll. The servers do, briefly and only for a busy guest: see [serving](serving.md).

The staging log makes room as each write lands, and holds at most 4 MiB that are not in the image. A guest that is faster than the device is
therefore slowed evenly. Before, it waited for a whole batch of up to 16 MiB.

## The commit log

A guest that flushes every few writes gets a *commit log*. Each of its batches is written there with its data, in one durable write, and the flush is
answered before the image has the batch.

Replay is the danger, because an old record could be put over a newer write that only the image has. The rule that prevents it is blunt: **while the log is open, every
batch goes through it, and the image is synced before it is opened and before it is closed.** A batch over 256 KiB, a full log and the background sync
each close it. Four small flushed batches open it.

| option | why not |
| --- | --- |
| Put the data into the intent log | That log would grow by tens of MB a second, and each compaction copies every backlog. Damage to it would also cost flushed writes, where today it costs only a comparison. |
| Log a later write whole only if it overlaps a record | It saves little, and needs an index of the records. |
| Say in the intent log whether the commit log is open | This was the first design. Damage to the intent log would then have hidden flushed writes, so the state file says it instead. |

The commit log holds data, so damage to it is like damage to the image. If a record other than the last is damaged, the copy is not opened.

## What went wrong

The simulation passed at the first try, and the first version had these flaws all the same. None of them is within its reach.

- **A deadlock.** A guest's thread waited for the lock that starts and stops tracking, while its own requests held ranges that the lock's holder needed.
  A dozen acceptance tests hung. The rule is now that such a thread never waits for a lock which is held across I/O, and hands the write to a blocking thread instead.
- **A flush that synced nothing.** An untracked write could land after the tracker's first sync, which was taken to cover it. A reader found that, and showed it.
- **An imported image that was no point of the disk.** Torture reverted its volume alone, while the flushed writes were in the commit log on another. Such images no longer use that log.
- A failed durable write was not remembered as a failed sync.

## What is not done

- A disk's I/O has no single owner yet. A disk with replicas still has one thread that applies batches and one that syncs, and each connection and stream has its own.
- The intent log still holds runs and not a bitmap, so it grows with the dirty set.
- A sync standby gets a write only after the owner's image has it.
- Writes into holes go to the kernel's workers, and were not measured.
- The simulation calls the tracker's steps itself, and does not run its background thread.
