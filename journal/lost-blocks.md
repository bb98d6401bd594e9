# A lost sector travels as a mark in the image

Date: 2027-01-09. Status: in force.

**The problem.** One unreadable sector ended every stream and every relocation, so no command took a lone disk off a failing drive. Copying zeroes instead would be a wrong answer.

| option | verdict |
| --- | --- |
| A list of lost blocks beside the image | It must change atomically with the image. So the owner's log, the standby's log, the spill, each pin and each snapshot would need a new kind of record, and a power cut between a write and the list gives either a false error or wrong data. |
| A wrong checksum for the block | Checksums are computed anew after a crash or a copy of the files, which turns the block into data. |
| **A mark in place of the sector** | Chosen. Everything between two images carries it as data, a write of 512 bytes ends it, and no file changes its format. |

A mark has the disk's id and its own offset. Without the id, a file full of marks for guessed offsets could make a guest's own disk fail. With it, an import of an `image.raw` as another disk serves the mark's text, as does any program that reads that file.

## The rules

- Only `Volume::read` and `SnapshotReader::read` let data out of a disk, and both fail at a mark. A clone does not share blocks with an image that has ever had an unreadable one.
- A sector is given up only in a cluster of version 11, after 25 s, if it fails once more while the drive reads another file, and if the standby has no recovery point or lacks it too (`Image::salvage`).
- A replica refuses a mark over data that it can read.
- A replica tells its owner what it cannot read, and gets each such block once the owner can read it. That mends a standby's bad sector, and takes back a mark whose sector has recovered. The source tries such sectors again before its handoff.
- A lost block is no flaw of its copy, or the evacuated host would never be safe. But no copy that may have that block is given up (`flaw_beside`).

## Cost

Each read compares eight bytes of every sector, and so does each write to a replica. That was not timed. The stream has one new reply, and a report has one new field.

## What remains

- A destination that has an older version of the block refuses the mark, so that move must be aborted and begun again.
- An owner's bad sector is not mended from its standby. The standby must be promoted.
- A clone of a disk with a lost block fails as a whole.
