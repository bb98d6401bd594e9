# What a guest waits for beside a copy, in a ready move and in a handoff

Date: 2027-01-10. Status: measurements, and two changes that were taken back. It adds to [rests](rests.md) and [strict-mirroring](strict-mirroring.md).

Unless a figure says otherwise, it is from twelve cores of a busy machine, where one run differs from the next by a third. The traces are `perf record` of the scheduler and the block layer.

## A guest that commits

On the quiet machine `life-commits` keeps 0.39 to 0.44 of its rate at 25 Gb/s, and 0.49 at 10 Gb/s. [The length of the copy's queue](scattered-disks.md) hardly matters.
PostgreSQL with one client keeps 0.43, 0.47 and 0.48 at 25, 10 and 5 Gb/s, and with eight 0.62, 0.56 and 0.64. Its moves last a second or two, and each is aborted once it is ready.

**So the loss hardly follows the copy's rate,** which contradicts what [rests](rests.md) concluded. Something costs the same during any move. An async standby leaves such a guest over 0.9, so it is not the log.
On the busy machine the same guest kept 0.83 at 10 Gb/s.

In a trace at 25 Gb/s, three commits took 340 to 870 µs. The log's write and its flush took 100 to 310 µs of that. The rest was the guest's thread and the agent's, which were woken five times for each commit, at 20 to 80 µs a time.
So the agent's thread had stopped polling. It does that once its waits exceed 150 µs, or once a lane has taken its processor.

We let it poll for up to 600 µs while its host has lanes ("Try keeping a guest's thread polling while a copy makes its requests longer").

| at 18 Gb/s, alternately | the guest's share in each run |
| --- | --- |
| with longer polling | 0.95, 0.39, 0.79, 0.70, 0.56, 0.80, 0.52, 0.67 |
| without | 0.71, over 0.95, 0.63, 0.54, 0.75, 0.56, 0.78, 0.65 |

No gain shows, and it costs a processor, so it was taken back. [On the quiet machine](commits-beside-a-copy.md) it gained nothing either, and that entry has the cause of the fixed cost.

## A write in a ready move

On the quiet machine a guest of depth 1 that fills holes makes 1,128 writes a second, against 3,649 with no move. The median is 0.85 ms, and the slowest 1% take 1.5 ms. At depth 32 it makes 6,108, against 10,362.
The earlier figure of 287 was of a 2 TiB disk's first seconds, in which each write marks a new part of the source's map of holes. That disk made only 328 with no move at all.

One traced write took 1.7 ms, in fifteen turns of nine threads, and no step waited for a timer:

| step | µs |
| --- | --- |
| the source logs the write, and flushes | 250 |
| it allocates the block, and writes it to its image | 450 |
| the frame travels | 130 |
| the destination allocates and writes | 630 |
| the answer reaches the guest | 260 |

A sync standby answers in 0.19 ms on the same machine, because it is sent a write as soon as that is staged, and only appends it to a log. Sending early would save the first two steps.
But a power cut could then leave the destination with a write that the source has never listed. The source would have to store that it sends early, and compare the whole disk after such a cut. That has not been built. The longer polling gave 440 writes a second against 408, which is within the noise.

## The handoff's pause

These are the medians of twelve handoffs of `life-host`, in each of five runs.

| step | ms |
| --- | --- |
| the source drains its gate, and applies its staged writes | 0.6 to 1.0 |
| it sends the last writes and the cutover | 0.4 to 0.5 |
| the destination takes them, and syncs its image, its state and the inherited records | 2.4 to 4.2 |
| it stores that it has asked | 0.3 to 0.6 |
| the registry's compare-and-swap, whose sync went to the machine's own drive | 3.5 to 12.5 |
| the destination stores its epoch, and opens | 3.2 to 5.2 |

The pause that a move reports ends with the registry's answer, so a guest sees the last step on top of it. With no other copy running, on the quiet machine, moves reported 4.2 ms and guests saw 7.0.

The last step's store takes several times as long as the fourth's, and the stream's lanes end at that moment. We suspected their threads and buffers of holding the lock of the address space, and let them linger for 50 ms
("Try letting lanes' threads end after the handoff's pause"). That store then took 3.2 and 2.3 ms, against 2.0 and 2.5 without. So the guess was wrong, and the cause is not known.

Five durable writes follow each other, so 5 ms needs drives and a registry that answer in under a millisecond beside a full copy. Fewer writes would be a change of the protocol.
