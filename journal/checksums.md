# A checksum for each block

Date: 2027-01-08. Status: in force with the agent's `--checksums`, which is off by default. [What remains](#what-remains) says why.

## The problem

A bit that a drive had flipped was served, moved and promoted. When two copies differed, nobody could tell which was right.

An image is overwritten in place, and its checksums lie elsewhere, so a power cut can keep one without the other. Afterwards an unflushed write that has landed looks
exactly like damage. Only something that was durable *before* the write can tell them apart. Every design is a choice of what that is.

## The options

| what is durable before a write | what a crash leaves unchecked | cost | verdict |
| --- | --- | --- | --- |
| The data, in the log | nothing | Bulk is written twice. [That was measured](one-log.md#where-an-unflushed-write-waits): 2.0 bytes for each, and half the rate at depth 32. | No. |
| The old and the new checksum, beside the block | torn blocks | A sync for every second write to a block, and the image is no longer raw. | No. |
| The blocks' numbers, in the owner's and the standby's existing logs | the last 2 s of writes | A lone disk needs a log, which [costs it a fifth of its commits](one-log.md#the-figures) and lets one bad sector stop it. A first pass, a spill, `put_back` and a discarded log each need a rule of their own. | Not first. It would save one sync for each batch. |
| A bit for the region, as in dm-integrity's bitmap mode | every region in use | One sync when a region is first written. | **For single writes.** |
| The blocks' numbers, in a log of the checksums' own | the last 2 s of writes | One sync for each batch that reaches the image. A small flush does not wait for it. | **For batches.** |

Only the last two were built. They are one mechanism, which opens a range of any size. It stands between `Image` and its file (`volume/checksums/`), so every reader and writer is covered without knowing of it,
and a mismatch takes the paths that bad sectors already had. The header of that module has the rules.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where do new checksums go? | Into memory and their log. A sweep merges them into the table once a disk has a million. | A cache of the table's pages makes three requests of each random write. |
| How is a lost write of the table told from one of the image? | Each page has a generation, and the log has the least that it must be. That takes 2 MiB for 2 TiB. | With only a checksum in each sector, an old sector would call 126 sound blocks bad. |
| What if the checksums are damaged, or cannot be stored? | They are computed anew. A log that refuses a write is removed, and memory goes on checking. | Failing the guest's write would break the promise that an overwrite needs no space. |
| What does a write of 512 bytes do? | It reads and checks its block first. A damaged block stays so until all its sectors have been written. | Taking the block's new checksum as it is would hide the damage. |
| Which data may repair a block? | Any that has its checksum, and agrees with the sectors written since. So the standby's lag does not matter. | Comparing positions would refuse nearly every async standby. |
| How does the data travel? | An owner reads its standby's recovery point, as it does after a power cut. A replica lists the blocks in its next hello, as it does its tail. | New messages need protocol 11, which could not run beside version 9. |
| What about files that were copied or put back? | Their checksums are computed anew. | They may each be from another moment. |

## What went wrong on the way

- **Checksums were taken from pages that the drive lacked.** A failed sync leaves clean pages behind, and a new replica took over such an image. One random history in several thousand showed it. The pages are now evicted first.
- **A repair could undo a flushed write.** CRCs are linear, so a partial write can update a damaged block's right checksum without knowing its right data. But a write that is replayed changes nothing in the image, so the checksum stayed that
  of the old version, which a lagging standby has. Reading the code found that. The first test for it let the mutant `repair-undoes-a-sector` live, because a tracker's first flush is never replayed.
- **A drain held the whole image while it waited for the file's own drain,** which hung the simulation.

FIGURES

## What is not caught

- **Damage that nothing has read before a crash finds its block open.** With a replica, that concerns the last 2 s of writes. On a lone disk or during a first pass it concerns every region that was written in the last 32 s,
  which may be the whole disk. A region has 16 MiB, or a 256th of the disk. A kill counts as a power cut here, although shared memory could make it exact.
- **Damage from before the checksums were last computed.** That happens after an import, a change of drive, a restore of the files, a start without `--checksums`, and any damage to `sums.log`.
- **Damage on the way.** Each copy computes its own checksums as it writes its image. The logs have theirs, but the stream, the spill and the old blocks of snapshots and pins have none.
- **Data that the file system has turned into a hole** fails a read, a move and a scrub. But until one of those has met it, a backup, a template or an outrun stream copies it as zeroes.

One pair of faults can still raise a false report: the drive loses or damages the last record of `sums.log`, and the power fails before the next.

## What remains

1. **A bad block cannot travel,** so a disk that has one with no good copy cannot move. That, and checksums on the wire, need protocol 11. So do a disk's opting out, progress in `disk show`, the event, the count for each drive, and repair from a move's
   destination or a stale copy. Until then the switch stays off.
2. A block that was written in part while it was damaged is repaired only if the damage lay in other sectors. Otherwise its standby must be promoted.
3. An old copy is still dropped without its successor having been read back. Handovers from standbys and returns still compare everything first.
4. The samples and the sampled last write stay, because disks without checksums need them.
5. Torture has no silent faults. The simulation's histories run with checksums, but then without steps in the middle of an operation, and its failovers do not.
6. The scrub keeps no place across restarts, and has no flags.
