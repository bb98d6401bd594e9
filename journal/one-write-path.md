# One write path, and no blocking beside requests

Date: 2027-01-10. Status: in force.

**The problem.** An image had eight entry points for writes. Each did some of four things: saving old blocks, securing room, opening checksums, and submitting at depth.
The one for first passes opened no checksums, so its writes opened their own while others were in flight. That was [the third deadlock](bugs/first-pass-deadlocks-its-destinations-drive.md) from blocking a thread with requests.

## The path

`Image::write(batch, room)` takes all four steps. What differed between its callers is now said in its arguments.

| caller | batch | room |
| --- | --- | --- |
| a guest with no log | one write, which opens its region | spare |
| the log's batches | own blocks, at a depth that follows the drive | the reserve |
| recovery | own blocks | the reserve |
| a first pass, or a new disk's filling | regions, in turns with guests | free |
| a standby's folding, a spill, a frozen view's overflow | own blocks | free |

One more entry point stays. A guest's write must have its place in the order of writes before it lets go of the write barrier, and that lock cannot be held across an `await`.
So `Image::try_write` queues at once, and refuses if any earlier step has work to do. It copies no more than before.

No flush was added. A first pass now opens all the regions of a frame with one sync. A spill or a folding has at most 4 MiB in flight, as the log's batches have. Nothing was timed.

Old blocks still have three savers besides the image's own: an owner's frozen views, its instants, and a standby's pins with their readers. The first two are called in `tracking/tracker/applying.rs`,
and the last in `Folder::apply_all`, whose batch is marked as preserved because the folder is itself the image's preserver. They should become one list of preservers once a fourth is needed.

## The rule

| option | verdict |
| --- | --- |
| Open a first pass's regions beforehand | Done, but it mends one caller. Three other places blocked in the same way. |
| Drain the ring before blocking | Not enough. The ring gives back a sync that it cannot make, which counts as under way until its future is polled. |
| Have `unblock` wait until the thread has no requests | It needs no thread. But it would hang wherever a caller awaits it without polling its other requests. Not built. |
| Always give the work to another thread | The simulation must stay on one thread, and the reserve's lock is reentrant for just one. Not built. |
| **Give it to another thread only while this one has requests** | Chosen. |

A request counts from its submission until its result is taken, and while it queues for a range. The first draft counted only the former, and would have missed a read that waits behind another thread's write.

A lint cannot tell whether a function is called from asynchronous code. So `disallowed-methods` only makes each `block_on` deliberate, and a debug assertion checks the rule itself.
That assertion sees a nested `block_on`, which every sync makes. It does not see a bare lock.

## What remains

Without a thread to spare, the work waits for one, while the ring goes on. A repair and the move of a block off a bad sector write beneath the path, since neither changes the disk's contents.
