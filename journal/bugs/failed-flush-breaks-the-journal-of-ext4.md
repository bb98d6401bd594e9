# A failed flush breaks ext4's journal, and the next power cut loses flushed writes

Date: 2027-01-09. Found by: random failed syncs under load, and by independent testing of vhost-user. Status: fixed.

## How it showed

In one of six runs of a load with failed syncs and power cuts, a block failed its checksum although nothing had damaged it. A file that had been synced just before each power cut then told why:
it was missing after both of the next two such reports, and after none of about 185 other power cuts. So the file system had lost what it had synced, be it the block or its checksum.
A guest's flushed write to a new place reads as zeroes in the same way, with no alert. A disk that has come to that drive since the failure is gone.

## Cause

The drive drops its cache while that holds a part of a transaction of ext4's journal. If the flush that fails is a guest's, only the agent hears of it. ext4 commits the transaction, and goes on.
After a power cut its recovery takes the gap for the journal's end, and so undoes every later transaction without an error. The danger lasts until the journal's tail has passed the gap, which can take hours.

## What was tried first

The first idea was to have ext4 empty its journal before any further flush is confirmed.

| way | result |
| --- | --- |
| `syncfs`, twice | It passed the story on a file system of 512 MiB, and failed it on one of 17 GiB. It writes the blocks to their places, but the tail moves only once a large share of the journal is free. |
| Freezing and thawing the file system | It passed 8 of 8 attempts, and is the story's `checkpoint`. It needs `CAP_SYS_ADMIN`, which the packaged agent lacks on purpose. |
| `EXT4_IOC_CHECKPOINT`, or changing a file's journalling flag | Each is refused without a capability. |
| Filling the journal with 3,000 small commits | It passed on 512 MiB. A large file system's journal is 64 times that one's, guests would wait meanwhile, and an agent cannot read the journal to see that it is done. |

None of these was built into the agent. None would mend a dropped write of metadata to its own place either, which the kernel takes for done.
The README advised the freeze for a time. **That advice destroyed data,** because a freeze empties the journal, which alone can restore such metadata.

XFS lost nothing in 16 attempts, but it had mostly heard of the failure and shut down, so that shows little.

## Fix

The drive [stops until its file system has been replayed](../failed-flushes.md).

## Test

`a_disk_without_unflushed_writes_confirms_nothing_between_a_failed_flush_and_the_replay` and the random histories of the simulation, whose drives now lose their journals.
The stories are `durability/failed_flush_breaks_the_journal_of_ext4.py`, `durability/failed_flush_drops_metadata.py` and `durability/failed_flush_stops_its_drive.py`.

## Cost

A failed flush pauses all of a host's guests for a restart of the agent. On a drive that cannot be replayed it costs a reset of the machine.
