# Change tracking that survives power loss

Date: 2027-01-04. Status: in force, but [one log](one-log.md) has replaced the staging log and taken the intent log off the guest's path.

**The problem.** After a power cut, a write may be in the image while its dirty bit is not, or on the peer while the source has lost
it. So a durable record must come first, and the guest must not pay a sync for each write.

## The options

All three are in f142a75, behind `TIDEWATER_EXPERIMENT`; 9fa7246 removed the two that lost.

- **coarse:** a durable mark for each 4 MiB region before its first write, and a comparison by hash after a crash. As built, the marks
  were not grouped, and recovery compared everything from the first marked region on. Under uniform writes that is the whole disk anyway.
- **exact:** block numbers in a group commit, which the guest waits for.
- **staged** (kept): exact block numbers too, but the write is acknowledged from a file that is never synced. It reaches the image only
  after the group commit.

The guest's cost, in writes a second, on a 2 TiB disk under a held move (`tidewater-bench mirroring --state held --seconds 2`). One run
on a very busy machine, so trust the factors and not the digits:

| | coarse | exact | staged |
| --- | --- | --- | --- |
| 4 KiB, depth 1 | 1,276 | 1,558 | 28,048 |
| 4 KiB, depth 32 | 2,617 | 7,290 | 44,897 |
| 16 KiB, a flush after every 8 | 1,305 | 636 | 2,711 |

The cost of recovery from a power cut of the source at 90% of a 3 GiB move, beyond an undisturbed run (`tidewater-bench recovery`, one run
on a quiet machine). Exact has the same log and the same recovery as staged.

| | coarse | staged |
| --- | --- | --- |
| read | 6,243 MiB, and it grows with the disk | 35 MiB |
| sent again | 54 MiB | 33 MiB |
| from the source's return until ready | 3.4 s | 0.5 s |

**A wrong guess:** that coarse marks would make writes nearly free. On 2 TiB there are half a million regions, so for a long while nearly
every uniform write is the first in its region.

## What staging costs

A copy and a checksum for each write, a second sync for each flush, and a delicate rule for replay. The stage may hold any subset of
its writes after a power cut, and an old write must never land over a newer flushed one. So all tracked writes go through it, and only
the last logged batch is replayed, whole or not at all. Our first version replayed that batch edit by edit, and a second power cut
during recovery could then leave an overwritten value. The simulation found it.

Appending to the stage takes a lock for the whole disk, which the first design had ruled out. At depth 32 a held move kept 0.7 of the
guest's unthrottled rate in a noisy run. In return writes have one order, so there are no range locks between guests and the copier.

## Checkpoints

A block is forgotten when the peer has synced it. A crash may cost only 128 MiB of copying, so that happens every 24 MiB, or every 94 ms on a fast link ([lanes](lanes.md)). Syncing the
source's image as often would stall the link behind the guest's dirty pages. Instead the log notes the last batch that the image has
durably, and recovery marks all later batches dirty again. Until the first such note, 2.2 s after tracking starts, a crash means a
comparison by hash.

## Telling a crash from a power cut

A guest must be disconnected if acknowledged writes may be gone, and need not be after `kill -9`. The boot id isn't enough, since a file
system can be mounted again. A copy stores the boot id, the mount's unique id, and its files' inodes and births; any difference, or a
kernel that can't tell, counts as a loss. Tracking itself doesn't rely on this.
