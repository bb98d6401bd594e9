# Returning an evacuation with only its changes

Date: 2027-01-05. Status: partly replaced. These change records [trusted an image that had changed](bugs/mirror-11-return-trusts-changed-image.md) and were removed. [Audits](audits.md) have brought them back in another form.

## The problem

After a host has been patched, its disks should go back. Their old images are still there, and a move back already sent only the blocks that differed. But it found those by
hashing, which reads the whole disk at both ends. For twenty disks of 2 TB that is 40 TB from the returning host's drives, to find perhaps 2% of it.

## The options

The figures are calculated, for one full disk of 2 TiB. The first and the last option were built.

| option | read at the return | cost while the disk is away |
| --- | --- | --- |
| compare hashes | 2 TiB at each end | none |
| keep a tree of hashes with every image | the changed regions | every write to every disk dirties the tree, which must survive power cuts too |
| keep the old image as a standby | the changed blocks | it takes the place of the disk's real standby, and raises a lag alert while its host is off |
| **keep a backlog for the retired copy** (kept) | the changed blocks | the guest's writes are tracked, as they are for a standby; the bitmap takes at most 64 MiB |

An owner already keeps an exact backlog for each replica, which survives power cuts and is passed on in a handoff. A backlog that is kept for a retired copy is a *change record*.
A return then resumes a stream, just as after a disconnection.

Tracking is not free, so only an evacuation leaves a change record. The record is dropped with the stale copy, after the controller's `--keep-stale`.

## When the record is trusted

A wrong record would corrupt the disk silently, so both ends must name the same checkpoint. The retired copy stores its *final checkpoint* only after its image is durable, together with the
image's inode and the time of its last change (`volume/volume/final_checkpoint.rs`). In each of these cases the return compares hashes instead:

- The old host crashed before it stored the final checkpoint. An evacuation waits up to 10 s for that before it ends, and the host is not called safe meanwhile.
- The old copy was a standby in the middle of a catch-up, so its checkpoint covers blocks that are not in its image.
- The old image was written, replaced or put back from a backup, or its host was reverted to another time.
- The new owner's files were restored, or its standby took the disk from it in a failover.
- The disk moved on again, and its record was too large to pass on. The guest is paused while records are sent, so they are limited to 1 MiB, or about 350,000 scattered blocks.

A sync standby may hold [writes that its owner never logged](early-writes.md). The final checkpoint lists those blocks, and they are sent again.

The mutants `any-change-record`, `unsynced-final-checkpoint` and `final-checkpoint-in-catch-up` each break one of these rules.

## The order of a return

A return is an evacuation that empties no host, and whose moves have fixed destinations. So it is admitted, paused, held and cancelled like any other, and needs no planner of its own.
The evacuation stores where each disk and standby was when it started.

A disk that was [handed to its standby](protected-disks.md) has three copies to put right. Moving it home and then moving its standby back would send the changes twice. Instead its
standby goes to the old host first, and is promoted there. That leaves a standby on the host where it first was.

An imported disk goes back into its file, if the final checkpoint shows that nothing has touched that file. Otherwise the file is left alone, and the disk gets an image of its own.

A return gives way to a new evacuation of its hosts, and goes ahead of a preparation. A disk that has come back once is not fetched again if an operator moves it away.

The first version got that order wrong in three ways, which reading and directed tests found, and torture did not. A return that waited for its host made the controller refuse to evacuate
the disk's present owner. A prepared move could keep a standby from returning for good. And while only a disk's standby was returning, a preparation's move of that disk was stored as the return's.

## How it is checked

`lab/acceptance/tests/acceptance/returns.rs` has a story for most of the cases above, and counts how many records were used. The simulation returns copies at random
under power cuts, and torture returns evacuations under all its faults. `tidewater-bench return` measures the time and the bytes read.

## An evacuation ended while guests still waited for a replaced standby

The test that patches the rack of the only controller once left a guest's write unanswered. The logs show a sync standby being replaced, the
evacuation ending 28 ms later, and the controller stopping 25 ms after that. The owner had not won the new epoch that releases its guests from the
old standby, and could not win it without a controller. It was probably still in the 100 ms pause that followed its in-sync mark.

An owner now reports the standby that its guests wait for. While that is a retired copy, the copy's host is not safe to power off, and its evacuation
does not end. Shortening the pause would only have narrowed the race. Waiting for the new standby's in-sync mark would have made one host's safety
depend on the health of another.
