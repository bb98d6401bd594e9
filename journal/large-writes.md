# Moves under large writes, of thin disks, and back to an imported image

Date: 2027-01-04. Status: in force.

## The problem

A limited move that needed 5 s was seen to take a minute or more while its guest wrote 32 MiB at a time. Our first guess was that
large writes alone caused it. They did not: with a full disk, such moves took 9 to 20 s, little more than under writes of 1 MiB. The move that
never ended needed a thin disk as well. Tracing its progress showed several faults that added up.

1. **Deferred data was taken for dirt.** The first pass leaves hot regions for the second. On a thin disk all the data can lie in
   hot regions, so the first pass ended at once with as much left as it had found. That looked like a pass that had failed to shrink, and
   the move began to hold its guest back for good. The first pass is now judged only by what the guest dirtied.
2. **The estimate of the first pass's work never rose.** Data that a guest added to a thin disk ahead of the pass was subtracted when it
   was copied, but had never been added. The estimate reached zero early, with the same result.
3. **Copying then starved.** It is meant to keep an eighth of the link. But it could claim blocks only at a moment when the link had
   tokens and the stream had room, and a guest with large writes left no such moment: 192 MiB remained for 55 s without change. The share is
   now saved up, and claimed with the next write.
4. **Waiting for the link was taken for a slow sync.** Each round of syncing before a handoff queued behind a write, and slow rounds
   call for more rounds. A round is now timed from when its checkpoint is sent.
5. **Several large writes could pass the backpressure limit together,** since none was counted until it was staged. Three of them are more than the
   mirror's queue holds. We found this by reading. A large write now holds the next one back until it has been counted.

## The figures

Each is one run of debug builds on tmpfs, on a busy machine. The disk holds 256 MiB and the limit is 50 MB/s, so one copy takes 5.4 s.
Unless a rate is given, the guest writes as fast as it may.

| disk; guest | before | after |
| --- | --- | --- |
| 64 GiB, thin; 32 MiB writes over 64 MiB | stopped after 60 s, with 2,837 MiB sent | 10.9 s, 514 MiB |
| full; 32 MiB writes over 32 MiB | 9.5 s | 8.8 s |
| full; 1 MiB writes over 32 MiB | 8.9 s | 7.3 s |
| full; 32 MiB writes over 64 MiB, four at a time | 11.6 s | 10.1 s |
| full; 32 MiB writes over 128 MiB | 13.1 s | 12.2 s |
| full; 32 MiB writes anywhere, four at a time | 15.3 s | 16.2 s |
| full; 32 MiB writes anywhere, at 42 MB/s | 12.9 s | 13.7 s |
| 1 TiB, thin; 64 KiB writes at 21 MB/s | 7.0 s | 7.0 s |
| 48 MiB at a limit of 10 MB/s; 32 MiB writes | 28.4 s | 20.3 s |

The two rows that rose have random writes. The old build took 19.6 s and 18.8 s on them in an earlier run, so the difference is noise.
The last row is still slow, because one write takes 3.4 s on that link and each step of the handoff queues behind one.

## Options that we did not take

- **Giving copying half of the link** once the guest is held back. It would finish sooner, but nearly halve the guest's throughput, which
  is one of an evacuation's guard rails. With the first two faults gone, little is left to copy by then.
- **Letting a move stop holding its guest back.** That state is final so that every move ends. We mended the ways into it instead.
- **Applying backpressure to each MiB of a large write.** A handoff could then refuse a write of which half had landed.
- **Counting the image's extents again** to correct the estimate. That takes seconds on a fragmented image of 2 TB. The estimate instead rises
  by the smaller of two cheap figures: the growth of the file, and what the guest wrote ahead of the pass.

## The same starvation of a new standby, found on 2027-01-05

The outside check saw an async standby of 32 MiB that was still seeding after 30 s, with no fault at all. Its guest wrote about 23 MB/s over an uplink
of 18.75 MB/s, and new disks were being made from the same disk. Those copies rank first, so they took the whole eighth that the link guarantees to copying:
the first needed 13 s for about 29 MB. Meanwhile the standby's stream sent 15 MB/s of writes, and what it had left to copy rose from 21 to 23 MB.

Only a converging move saved up its share. The missing rule is that every stream which goes on mirroring on a full link must also copy, so standbys now save
up their share too, unless they are in the background. The share is paid for in the class of the stream's writes, so the first-ranked copy keeps its eighth.
Ranking standbys first would only have starved the other copies instead.

The drill's first seeding was repeated with its fastest guest and without compression, for which a busy host has no CPU time. It missed the 30 s in 3 of 5 runs
before the change, and in 2 of 25 after it. **Those two misses are not fixed.** Their first passes ended, but the guest wrote 13 to 24 MB/s while the stream
carried 6 to 17 MB/s, and dirty blocks reappeared before a point had arrived. The likely cause is that each round takes the whole mirror queue, so rounds grow until
the queue overflows. An async standby never slows its guest, so it may stay without a point for as long as the guest outruns the link.

## The trip back to an imported image

A disk that returns to the host where it was imported takes unchanged blocks from the operator's image. The new copy knew of that image
only in memory, and the old copy's directory is deleted as the move starts. After a crash of the destination, all that had not yet been
compared was sent: about 47 MiB of 64 in our test, where now less than 2 MiB is. The new copy now stores the path in a file called `seed`.

We could have taken the path from the disk's record, which would need no new file. But the record does not say on which host the path
was valid, and another host may have an unrelated file there. Older versions ignore the new file, and nothing depends on the image being
unchanged, since a block is used only if its hash matches.

**That left a gap, found on 2027-01-05.** The path was stored just after the copy had been made, so a crash in between left a copy with no seed. Killing
the destination as soon as the new directory appeared sent the whole disk in 17 of 20 trips. The path is now stored first. A trip back to a stale copy had
the opposite gap: the old image was moved into the new directory, and the next start emptied that directory. A new replica now keeps an image that it finds there.
