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
| Keep a durable map of the blocks that hold data | A map that is too old would erase flushed data. [One of the holes](#after-a-reboot) is kept beside the list. |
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

## After a reboot

The list does not survive a reboot, and the file system's journal may commit the new extents before one. Nobody may ever hear of the failed flush. So every loss of unsynced writes must be taken for one, and something durable must tell
a flushed write to a hole from a dropped one.

| option | verdict |
| --- | --- |
| Undo durably before the error is reported | A killed agent does neither. |
| Write through to new blocks | The kernel uses no FUA for an unwritten extent, so another file's flush can still fail between the write and its own. |
| Zero the open blocks whose logged checksum is that of zeroes | A guest's flush does not log checksums, so flushed data would go. If it did, other data has that checksum too, and shared blocks would stay unprotected. |
| List the blocks in an attribute of the image, which the journal orders before the extents | It has room for few writes, and its changes look like a restore. |
| A log of holes and of their fillings | A damaged last record would erase flushed data. |
| **A bitmap of holes, whose sectors each vouch for themselves** | Chosen, in `volume/storage/local/hole_map.rs`. Damage and copying make it undo less, never more. |

Only the last was built. Its bits are cleared for every write and not only for listed ones, because ext4 may turn an unwritten extent into zeroes by itself. It begins with the checksums, since 805ffc35 would not clear it.

It exists only on drives with a volatile cache. There each write to a hole and each sync also takes a turn on a helper thread, and these wait for one more sync:

- a flush that covers a write to a new block;
- the first write to a hole in each 8 GiB, after each opening of the copy;
- a write to a hole that is newer than its neighbours' marks;
- each write to a shared block, which is also saved in 8 KiB.

The rates were not measured. A replica that begins empty keeps [a log of its filled blocks](thin-disks.md) instead.

## What remains

- There is no map if its file cannot be made. [A new copy's first writes](bugs/first-writes-have-no-map-of-holes.md) now have one.
- While the map has no room or has met a bad sector, each write to a new block is synced at once instead. That leaves the time of this sync.
- A flush that fails for another program is never heard of. The checksums then turn the block into an error, unless a crash comes first.
- XFS may move a block that is no longer shared, if it lies within 128 KiB of one that was. Such a write is not listed.
