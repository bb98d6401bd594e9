# A failed sync of another file lost an image's writes silently

Date: 2027-01-05. Finding: volume 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

A drive failed one flush and dropped its cache. If that flush was for the intent log, or for another disk, the guest stayed connected, its next flush
succeeded, and it read old data. On a move's destination the lost write had been flushed, and the move completed without it.

## Cause

Images bypass the page cache, so their unsynced writes wait in the drive's cache. The kernel reports a failed flush only to the file that asked for it, and
only that file was distrusted.

## Fix

`volume/storage/drive_cache.rs` counts the failed flushes of each file system, and of any other on the same drive. A file that had unsynced writes at such a
failure fails its next sync, whatever kind of file it is. An image in that state is treated as after a failed sync of its own: it refuses requests, and is
opened anew. Its reads are now refused even if it has no replica.
The snapshot of a backup or a template is given up if its saved blocks may have been dropped.

- A sync that succeeds waits for the flushes that ran beside it, because one of them may have failed just before it.
- A sync first writes the file's dirty pages out, in a call of its own. A failure there is a bad sector, and concerns only that file. Other files' syncs do not
  wait for that part either.
- The failing call leaves `lost-writes` in each copy that it concerns before it returns. The first attempt left that to the copy's own task, and the simulation
  soon killed the agent in between.

The agent cannot learn of a flush that fails for another process, because the kernel keeps no trace of it.

## Test

`lab/simulation/tests/failed_storage.rs` has a test for the intent log and one for a destination, and `drive_cache.rs` tests the rule. In the random simulation
any failed sync may now undo unsynced writes of the image. The owner must then refuse to read. The mutant `failed-flush-not-shared` shows that this finds the bug.

The new fault showed that a verification went on reading an owner's image after a failed sync, and so found differences, and repaired the standby with old data.
It now ends with the error.

The failover simulation expected a new owner to answer a read. One whose image has failed by then now refuses, so it is restarted, and is checked then.
A file reports the failure at its own next sync, which may come after the simulation has ended its faults. The check of a standby therefore tries again after that
one error.

## Cost

Each sync takes one more system call, and may wait for the other syncs of its file system that are under way. This was not measured. One failed flush now
disconnects the guests of every disk on that drive that had unflushed writes. No format changes.

## Attempts to break it

More seeds of the random simulation found two holes, which are closed. Their tests are the three `a_failed_flush_*` in `failed_storage.rs`.

- On a full file system `lost-writes` could not be created, so a kill straight after the failed flush hid the loss. It now takes its space from the reserve. A kill
  can still hide the loss if the reserve is empty, or if another thread is using it at that instant.
- An idle log always ends in an unsynced empty record. So a disk that had lost nothing gave its guest an error at its next flush, however much later that came. The
  record is now written again first. For the same reason, a new value in a small file makes good the loss of an unsynced one.

The wait for other flushes was read for deadlocks, and none was found: a flush ends in the kernel, in a helper or in its own thread's ring, and a thread that has
transfers in its ring waits for no lock that is held across I/O. A thread that is stopped in the middle of a flush does delay every sync of its file system.

A flush that fails for another program is open, as review 42.
