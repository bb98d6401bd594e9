# Thick disks

Date: 2027-01-08.

## The problem

A preallocated image of 64 MiB had 4 MiB after a move, and its guest got ENOSPC. Nothing stored that a disk was meant to be thick.

## Where it is stored

| option | verdict |
| --- | --- |
| Send which blocks are allocated in the stream. | It changes the logs and the protocol, and the planner would still not know. |
| A file in each copy's directory. | Every way of making a copy must pass it on. |
| A field of the disk's record. | Chosen. Each copy gives itself its blocks when it opens or grows, and the ledger counts the whole size. A lost registry forgets it, as it does a disk's limits. |

Only the last was built. A replica refuses its stream until it has its blocks, so no disk is handed to a thin copy. A trim uses `FALLOC_FL_ZERO_RANGE`, or writes zeroes where that is missing.
Punching and allocating again would let a neighbour take the blocks in between. Unwritten blocks look like holes to `SEEK_DATA`, so a move still sends only data, and the check for room on a full drive had to be told that they are not.

## Which imports are thick

Every file with no holes was the first idea. But a file that is merely full has none either, and its disk could then not be grown to a terabyte, or be trimmed. So a file counts as preallocated only if it also has blocks that it does not use:
unwritten ones, or zeroes near one of its ends. The import says so, and `disk provision` corrects either mistake.

## NO_HOLE

NBD's specification wants such a range allocated. That had been left out because QEMU sets the flag on every zeroing of a disk without `discard=unmap`, so an adoption would fill its disk. Adopted disks are now *sparse*, which keeps the old behaviour, and thin disks follow the specification.
The zeroes are written, and not allocated by `fallocate`. That is slower, but needs nothing new in the logs or on the way to a remote owner. Only the owner is sure to keep that space: a thin disk's move may leave zeroes out.
