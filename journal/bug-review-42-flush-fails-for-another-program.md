# A flush that fails for another program can lose a guest's writes

Date: 2027-01-05. Finding: review 42. Status: open. Found in an attempt to break the fixes of session 1.

Found in session 1, by the attempts to break the fix of volume 3.

## How it shows

Another program's sync makes the drive flush its cache. The flush fails, and the drive drops a guest's unflushed write. The guest's next flush succeeds.

## What was tried

The first attempt was to find a trace of the failure. On ext4 under Linux 7.3, a write was left in the drive's cache, and another process's `fdatasync` was made to fail and drop it. Afterwards `fdatasync` of the image,
`syncfs`, and `fsync` of the block device all succeeded, on descriptors that had been open throughout. The same files changed under `/sys/block` and `/sys/fs/ext4` as after a flush that succeeds, and none of those
counts errors. In the same experiment XFS answered the later read of the image with an error.

The drive's count of flushes cannot even show that another program has flushed, because the kernel merges flushes and adds its own. A block that is written as a canary proves nothing, because a drive may drop any part of its cache.

## What is left to try

The loss itself can be seen. The agent could keep a checksum of every unsynced sector, and read those sectors back after each flush. That is needed only on a drive whose `queue/write_cache` says `write back`. It must cover a
move's destination and the logs too, needs a bound for a guest that never flushes, and must keep its checksums through a kill. On such a drive it would read everything that is written, so it should be built together with the benchmarks. It has not been built.
