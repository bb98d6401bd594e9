# The durable dirty set is a bitmap

Date: 2027-01-05. Status: in force.

**The problem.** The intent log listed each dirty run in ten bytes, and was compacted only when it had doubled. After ten minutes of 75,000 scattered
writes a second on 2 TiB it had 531 MB for one replica, and took 8.6 s to reopen. A compaction synced all of that while batches waited. The target is that
a killed agent serves again within 1 s, with a move and a standby both that far behind, and that no guest stalls for 25 ms.

## The options

Only the last was built, and the others' costs are estimates.

| option | cost |
| --- | --- |
| a bitmap file for each replica, updated in place | Ten seconds of uniform writes touch every page, so it writes no less. Each sector needs a checksum, and a lost sector looks clean. |
| a new bitmap file beside the log at each compaction | It is one more file to switch atomically, to keep within the reserve, and to clean up. |
| shorter runs, as distances | 45 million runs still take 90 MB, and about a second to decode. |
| **plain bits or distances, whichever suits each 128 MiB of the disk, in the log that exists** | Two full bitmaps are rewritten for each 8 MiB of tail. That is 13 MB/s under a guest that writes 300. |

[lab/formats/files.md](../lab/formats/files.md) has the layout. Checkpoints and the cutover use the same encoding.

## What keeps guests from waiting

- **A snapshot is written beside the batches**, a megabyte at a time, and leaves the page cache at once. Its parts are of different ages, so the new log
  also gets every entry since the compaction began. Batches wait only for the switch, which is two syncs.
- **A checkpoint is completed in parts** of 32 KiB, and batches go on between them. A part does not wait for the batches that are logged but not yet
  applied. It lists their blocks as still lacking.
- **A stalled standby's set of blocks in flight grew without bound**, at about 35 bytes a write. Its queue overflowed and was started again five times a second,
  and no checkpoint began. Blocks that turn dirty now leave that set.
- **Growing a disk** copied its bitmap run by run under the backlog's lock. It now moves the tree's branches.

## Recovery

These are times to open a copy with two replicas and a full tail, from a file in memory. They are single runs on a machine with a load of 40 to 90 on 32 cores,
and the load was lower for the second column.

| blocks that each replica lacks | writing a new log | going on with the old one |
| --- | --- | --- |
| 2 million | 0.51 s | 0.36 s |
| 8 million, the most that are stored as runs | 1.16 s | 0.69 s |
| 45 million | 1.02 s | 0.35 s |

So recovery goes on with the old log, and appends an entry that says so. It first erases any records past a tear, because a new record could otherwise end
where one of them starts, and make it valid again.

## Wrong guesses

- That reading the bitmaps would be most of a restart. Replaying the tail was: each mark took 400 ns, nearly all in cache misses. The marks are now grouped by
  region of the disk.
- That it would be harmless for a half-completed checkpoint to go on counting all its blocks as in flight. A snapshot then kept blocks that no later entry
  forgot, and the simulation saw them sent again after a crash.

The simulation's small limits make it compact every few batches, split most checkpoints, and store plain bits. Five mutants show that it notices a flaw in
each of the new rules: `successor-without-tail`, `unsynced-successor`, `cursor-past-its-part`, `logged-batch-forgotten` and `crash-forgotten`.

## What is left

A handoff still passes on a standby's backlog during the pause. For 2 million scattered blocks, which is half a minute of lag, the source took 65 ms to pack them
and the destination 120 ms to store them. Beyond 8 MiB, or about 2.7 million blocks, the source gives up within 65 ms and the standby is compared by hash.
[catch-up](catch-up.md) names the cure, which is to send the backlog before the pause.
