# Undoing the writes to new blocks after a failed flush

Date: 2027-01-09. Status: in force.

## The problem

A drive that fails a flush may drop its cache. ext4 and XFS have by then marked the new extents as written, and they stay mounted unless the flush was their journal's own.
The image then shows what those blocks held before, [such as a deleted disk](bugs/failed-flush-shows-a-deleted-disks-data.md). A power cut cannot do that, because the journal's commit follows a good flush.
The agent took the two faults to be the same.

A block that a clone shares is worse off. Its write moves it, so its old and flushed data goes too.

## Options

| option | verdict |
| --- | --- |
| Quarantine the copy | One failed flush would stop every busy disk on the drive that has no standby, and `disk force-start` would serve the foreign bytes. |
| Zero the blocks that the log lists | A disk with no replica has no log, and the log does not say which blocks were holes. Zeroing the others loses flushed data. |
| Write zeroes and sync before a hole is filled | Each such write would wait for a flush, and the zeroes can be dropped in the same way. |
| Keep a durable map of the blocks that hold data | Each flush that has filled a hole would take two syncs, and a map that is too old would erase flushed data. |
| **List the new blocks in shared memory, and undo them** | Chosen, in `volume/storage/local/new_blocks.rs`. It adds no sync, and it changes an image only after a flush has failed. |

The list is kept by the file and not by the image, because only there is a write's range locked. The first design looked for holes before that lock was taken. Two writes to one block could then both be listed,
and undoing the second would have erased a first that had been flushed. Writes to one block of the file system now take turns.

`SEEK_DATA` was rejected for the question, because it walks all of a thick image's unwritten extents. `FIEMAP` is bounded, and also tells of shared blocks.

## The cost

- Each write to an image makes one more system call.
- An image is synced after 15,360 unsynced writes to holes. While `/dev/shm` is full, each such write waits for a sync.
- A write to a shared block reads that block first, and the image is synced after 4 MiB of those.
- A read of an unsynced block waits for the flushes that are under way on its drive, if that has a volatile cache. At first only new blocks did. One run of six under load then read old data from a block that had been overwritten,
  in the moment between the drive's loss and its report.

## What remains

- The list does not survive a reboot. So the foreign bytes stay if the file system's journal commits after the failed flush, and the host goes down before an agent has undone the writes. A running agent does that at once.
- A flush that fails for another program is never heard of.
- XFS may move a block that is no longer shared, if it lies within 128 KiB of one that was. Such a write is not listed.

Only checksums of the image's blocks would close these.
