# Five bounds in the volume that did not hold

Date: 2027-01-04. Status: in force.

Each of these was suspected from reading the code, and each was confirmed by a test before it was fixed.

## A checkpoint could outgrow a record

A record of the intent log holds at most 64 MiB, and a longer one aborted the agent. A checkpoint lists the blocks that the peer still lacks.
The first pass takes an empty 2 TiB disk as one hole, so seven million scattered writes behind it made a record of 70 MB.

Raising the limit only moves the failure, and rewriting the whole log instead would stall the guest. So a checkpoint is now stored in parts of
about 16,000 runs, with one sync. A power cut may keep only the first parts. They are written in block order, and each moves the horizon of the
first pass only over the blocks that it accounts for, so any prefix errs towards sending too much. The format is unchanged. The simulation's
small limits split most checkpoints. (The parts have since become smaller, with a sync each: see [durable-bitmap](durable-bitmap.md).)

The other records are bounded: a batch by its 16 MiB staging file, an inherited backlog by the 8 MiB frame that brought it, and snapshots and
the spill's index by being written in slices. A record that is too long is now an error, which makes the log start over, and not an abort.

## The deciding thread waited for I/O

One thread makes every disk's decisions and sends the host's reports. If it waits for one slow file, the whole host looks dead. The suspicion
named one lock. A test that inspects a volume from another thread in the middle of each of its I/Os covers that one and two more.

| lock | held over | now |
| --- | --- | --- |
| the tracker's `front` | the write to the staging log | the files have a lock of their own |
| the volume's `tracker` | every write, and a sync when tracking stops | a separate lock keeps edits out while tracking starts or stops |
| a peer's backlog | the search for holes in the image | the report repeats its last map if the lock is taken |

One wait remains. The cutover reads the other peers' backlogs on the deciding thread, and can wait for a standby's stream that is looking for
holes. The cure is to search outside the lock.

## A queued megabyte kept its whole request in memory

A long write is cut into edits of 1 MiB, which were slices of the request's buffer. A mirror's queue counts only the edits that it keeps, so its
64 MiB could hold on to 64 requests of 32 MiB, which is 2 GiB. Counting the whole request for each slice would overflow the queue after two
writes. So the pieces of a tracked write that is longer than 1 MiB are now copied. That took the guest's thread from between 110 and 170 µs of CPU
for each MiB to between 190 and 260. Writes of 1 MiB or less, and untracked writes, are not copied.

## A stream that resumed walked the rest of the image

To know how much was left, a stream that resumed its first pass counted every extent ahead of it, before it sent its first frame. That takes two system
calls for each extent. Random writes to a tenth of a thin 2 TiB disk make about 48 million extents. The receiver waits only 60 s for a frame, so such a move
could have failed at every try. The figure only guides planning, so it is now estimated from the first 32 extents of each of 128 slices, and is never more than
the image's size on its file system. A slice with no more extents than that is counted exactly. Storing the figure with each checkpoint would have been
exact, but would have changed the intent log's format and missed what the guest adds while no stream runs.

## A standby without room read its whole catch-up at every try

After any error a standby reads its journal again, twice if it holds an unfinished catch-up. A catch-up of a large disk can have hundreds of gigabytes, and is
the likeliest thing to fill a host. The owner tries again every 0.7 s, so that host's drive would have been kept busy for as long as it was full. A refusal for lack
of headroom changes no file, so it no longer counts as such an error. A restart of the agent still reads the catch-up twice.
