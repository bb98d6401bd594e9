# A first pass deadlocked its destination's drive

Date: 2027-01-10. Found by: independent testing under stress. Status: fixed.

**How it showed.** A first pass stopped for good, and so did every flush on its destination's drive. It took a host whose writes are each synced, because its `/dev/shm` is full or it has no direct I/O.

**Cause.** The pass makes many writes on one thread. One had a flush on that thread's ring. The next had to open a region of checksums, and blocked on the lock of their log.
That lock's holder was syncing, and so waited for every flush on the drive. The code took "this thread is inside `block_on`" to mean "this thread may block".

Three more places made the same mistake, though none was seen to hang: a write over a damaged block, and a stream's reads of a snapshot and of bad sectors.

**Fix.** `block_on` counts its future's requests, and `unblock` gives work to a spare thread while there are any. All four places go through it. A debug build checks the count at each nested `block_on`.

Draining the ring before blocking would not do. A sync that the ring gives back stays under way until its future is polled again.

**Test.** `work_that_blocks_may_wait_for_a_request_of_its_own_thread` in `storage/queue/mod.rs`. The story is `drives/first_pass_deadlocks_its_destinations_drive.py`.

**Cost.** One atomic count for each request of a blocking thread. A stream that reads a block from a snapshot may change threads for it. Neither was timed.
