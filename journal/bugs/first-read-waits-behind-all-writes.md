# A new connection's first read waited behind all older writes

Date: 2027-01-10. Found by torture runs that missed their 30 s of recovery, and repeated by a model, testing known suspicions. Status: fixed.

**How it showed.** With 768 writes queued on a slow drive, a new connection's read of a hole took 38 s, and an older connection's took 19 s.

**Cause.** A new client must not read a block that a dead client's write then changes. So its first read waited for every write that had begun.

**Fix.** The order of connections keeps each write's bytes, and a read waits only for those that it overlaps. A first write still waits for all.

**Test.** `a_read_waits_only_for_the_older_writes_that_it_overlaps` in `ownership/tests/connection_order.rs`.

**Cost.** One entry for each write in progress.
