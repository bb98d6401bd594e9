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

## The second attempt: reading writes back

The loss itself can be seen. On a drive whose `queue/write_cache` says `write back`, every file kept a checksum of each sector that it had written directly and not synced. After each flush it read those sectors back,
and a mismatch counted as a failed flush. The story then passed, and so did those of volume 3, 6 and 7 and of mirror 5 and 9. It was not kept:

- **A kill still hid the loss.** With the agent killed just before the other program's flush, the guest's next flush succeeded as before. The checksums would have to outlive the process, and be stored before each write is acknowledged.
- **It caused a new failure.** A mismatch does not say whether the drive dropped its cache or one block was damaged. Taken for a failed flush, one damaged block fails every disk on that drive that has unsynced writes.
  `a_difference_ends_only_once_its_repair_has_reached_the_replica` failed in 4 of 4 runs, because a replica that should have been repaired was closed. It passed in 3 of 3 without the change.
- **It covered only direct writes.** The logs and small files go through the page cache, and so do the file system's own records of where an image's blocks are. Reads of those records are answered from memory until the next mount, so no read of the file can check them.

It also read everything that was written. On a busy machine, the flush after 256 MiB took 0.4 to 0.6 s instead of 0.01 s, and the checksums took 25 MiB of memory, with no bound for a guest that never flushes.

## What is left

Checksums in shared memory, with a mismatch that fails only its own copy, would narrow the defect further. They cannot close it, because of the file system's own records. A drive whose cache is turned off, or survives
a power cut, has nothing to drop.

## The refusal

`init` and `join` refuse a new host on such a drive, which `init_accepts_a_shared_cache.py` tests. Writing through would not end the loss: without FUA, and for every new block, a durable write is a write and then a flush,
between which the other program's can fail. The file system's own records would also stay exposed.

A host that has joined before, or is set up by hand, must not be stopped by an upgrade. Its agent makes the same check as it starts and every 5 s, and the leader raises `drive_shared` once the last agent is upgraded,
so that no step of the runbook waits for it. `upgrade finish` is refused meanwhile. `upgraded_host_shares_its_drive.py` tests that. This narrows who is exposed, and does not end the loss on a drive that stays shared.

The cost is that an upgrade on such a drive needs one more step. The test rigs share their machine's drive, so they set `TIDEWATER_ACCEPT_SHARED_DRIVE`, which earlier releases ignore. Exempting `--insecure` would have needed fewer changes,
but a cluster without TLS loses writes just the same. A file system that names no block device, such as Btrfs, is not judged.

Independent testing found two gaps. A new leader took a silent host for one without a shared drive, so `upgrade finish` now needs a report from each host, or `--skip-down-hosts` (`upgrade_is_finished_beside_a_silent_hosts_shared_drive.py`).
And the search for neighbours ends at a bind mount, which `bind_mount_hides_a_shared_drive.py` shows. That is open, and no fix has been tried. It needs the mount table, to find the rest of the file system.
