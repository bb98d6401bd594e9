# A sync standby acknowledges writes from shared memory

Date: 2027-01-08. Status: in force.

## The problem

An acknowledged write must survive a crash of the standby's agent, or a failover after that crash would lose it. So the standby wrote each one to its log before it answered, and a flush then synced the log.
A commit thus waited for two requests to the standby's drive, where the owner makes one. At depth 32, every batch also waited behind the writes that fold the log into the image.

## The options

| option | verdict |
| --- | --- |
| Acknowledge from the agent's own memory, and admit a loss after a crash | A kill of the standby and then a failover would disconnect the guest, which today they do not. |
| Write the log through the page cache | That survives a kill. But a flush is then still a write and a sync, and mixing it with the direct writes of bulk makes the kernel wait for write-back. |
| Submit the write, and acknowledge before it ends | A kill cancels a write that the kernel has passed to a worker. Whoever needs the log next would also have to wait for another thread's ring. |
| **Copy the frames to `/dev/shm`, and write them at the next sync or when 1 MiB has gathered** | Chosen. It is the owner's rule, nothing is ever in flight between two calls, and the file's format stays. |

Only the last was built. The buffer holds the very bytes that the file will get, so recovery checks their own checksums, writes them, and then opens the log as before.

- A missing or damaged buffer is admitted as a loss. So every log has one from its start, also on an async standby, where it stays at two pages.
- After a known loss the buffer is ignored. The files may have been rolled back, and newer frames behind a gap would pass for damage.
- If `/dev/shm` is full, frames go straight to the file.
- A promoted standby has a write buffer before its log has gone, so a copy now has two pieces of shared memory.

## What it gains by itself

These are single runs of 1 s on the machine of [commit-timeline](commit-timeline.md), in requests a second. The switches are in d2ef528d.

| pattern | without the buffer | with it |
| --- | --- | --- |
| writes at depth 1 | 2,877 | 4,952 |
| writes at depth 32; the first figure also lacks two changes that showed no gain | 37,874 | 45,422 |
| commits | 2,211 | 2,167 |

**The guess that it would speed commits up was wrong.** The write is answered sooner, but the standby's sync then ends no sooner, and that is what the flush waits for.
Making that sync one durable write gains 4 to 5%: 2,167 against 2,081, and 2,017 against 1,916. A drive with FUA should gain more, because its cache is then not flushed. None was measured.

## What went wrong

A copy whose close had failed could be closed again after it had been opened anew. It then put an empty buffer in the place of its successor's, and a kill lost acknowledged writes in silence.
A closed copy now leaves the buffer alone, and `a_closed_standby_leaves_the_buffer_of_its_next_opening_alone` fails without that.

## What it costs

- A sync standby takes up to 1 MiB of `/dev/shm`, and keeps that for as long as its log lasts.
- A durable write does not say whether the write or the flush has failed. So a sector that goes bad under a standby's log now counts as a failed flush of its drive, as under an owner's log.
  The other copies on that drive that have unsynced writes are then opened anew. The log's blocks are first written with plain zeroes, so a sector that was bad before does not do that.
- The strict drive of `lab/defects/durability` knew only syncs, and would have undone these writes. It now reads each ring's requests, and keeps just the bytes of a durable write.
