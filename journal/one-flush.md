# One flush for a commit

Date: 2027-01-10. Status: in force. It follows [one-log.md](one-log.md).

## The problem

A *commit* is a small write and a flush. On a drive whose flush takes 1 ms, a replicated commit took almost four flushes, and ran at a quarter of QEMU's rate. Two safety fixes had each brought their own syncs.
A *receipt* followed every record, so that an erased record would not pass for a torn one. And each batch that reached the image first synced `sums.log` twice, so that a power cut would not make its blocks look damaged.
The roofline is one durable write on each host.

## Stamps in place of the receipt

Each sector of the ring now ends with a stamp that has its frame's number and a CRC (`volume/log/stamped.rs`). A torn frame still has a sector with an older stamp, and a damaged one has none.

| option | why it lost |
| --- | --- |
| A receipt after each record | It is a second flush in series. It stays in the code as `Form::Framed` until `upgrade finish`, and 7fea7fea's column below has its rates. |
| A receipt beside the record | A power cut may keep the receipt and tear the record, and the log would then not open. |
| A receipt only in the next record | An erased last record would be silent. |
| The CRC of each sector's old contents in the head | Old contents may be zeroes, and an erased sector then passes for an old one. |
| Stamps that displace a word of each sector into the head, as XFS does | A commit would still take four blocks, and recovery would need the head to read the data. |
| **A trailer of 24 bytes in each sector** | It costs a copy of at most 1 MiB. Any sector names its frame, so one block of parity covers head and data, and a commit of 4 KiB takes 12 KiB instead of 24. |

Three details were not in the first sketch.

- A frame that is wholly erased leaves no sector to find. So recovery looks at the two places where the next one could start, and refuses if either has lost 16 stamps.
- A ring that is being grown has zeroes at its end. So a frame says how far the next may reach, and only that far is looked at.
- A stamp is valid under any salt. A log that is started over in the same process therefore need not be filled again, which would hold a flush up for 16 MiB.

**The gap.** A drive may confirm a durable write and keep the old contents. If the power then fails before a later record or a receipt has been written, that write is lost in silence, unless a replica is ahead.
A log that has been idle for 3 ms gets its receipt. A disk without a log has the same gap for every write.
The receipt holds the log's lock, so a commit that arrives just then waits for the rest of it. Without the lock, two syncs of one buffered file could each take the other's error.

## The record opens its own checksums

`sums.log` now has a *listing*, which names a log and a place in it (`volume/checksums/listing.rs`). After a power cut, the blocks of the records from there on are unproven. A standby's listing names one segment.

The first design had the tracker's recovery hand those blocks to the checksums. Every path that discards a log would then have had to give up the checksums too, and settling would have had to keep one order.
With the listing in `sums.log`, a record that cannot be found makes the whole image unproven, in one place. A wrong order then costs checksums, and never calls a sound block damaged.
The change index was left as it is. Only the ring's settled mark waits for the checksums.

## A lone disk's log

It starts after 32 commits within 3 s, and ends after 3 s without one, or after 64 MiB of bulk. The threshold was 8. A guest that commits more rarely gains nothing, since each of its commits would get a receipt too.
`--log-commits` is gone. The price is that a crashed lone disk's image can lack flushed writes until its agent has opened it, as a replicated one's always could.

## Smaller changes

- **Written ranges.** On ext4 an overwrite no longer asks for the file's extents (`storage/local/written_ranges.rs`). On XFS and Btrfs another program may share a block at any time, so there it still does.
- **The map of holes** notes an overwrite only where it has marks. Each had cost an insertion, and a read of the map at the next sync.
- **One cache of checksums** serves all disks of a host. It takes a sixty-fourth of the memory and at most 1 GiB, where each disk had 16 MiB. On a disk of 768 GiB with one block in every 2 MiB, random reads at depth 32 went from 0.78 (0.67) of those within 8 GiB to 0.95 (0.92).
  The agent then took 927 MiB instead of 60. That is the median and the worst of three pairs, over NBD on a tmpfs of a busy machine, and most of those reads met holes.

## The figures

These are flushes for 1,000 commits in the simulation, with all background work at the pace of one commit a millisecond (`lab/simulation/tests/commit_flushes.rs`).

| replica | on the owner | on the replica |
| --- | --- | --- |
| none | 1,015 | |
| a move's destination | 1,016 | 4 |
| an async standby | 1,016 | 9 |
| a sync standby | 1,016 | 1,013 |

These are requests a second in three alternating runs of `serving --tls --guests vhost --size-gib 1 --seconds 2` on a quiet machine. The two middle rows ran for 4 s. 7fea7fea has a receipt for each commit.

| | QEMU, beside 628be9e5 | 7fea7fea | 628be9e5 |
| --- | --- | --- | --- |
| commits, 1 ms, no replica | 711, 738, 707 | 535, 525, 532 | 594, 606, 598 |
| async standby | | 201, 206, 204 | 627, 622, 610 |
| sync standby | | 176, 171, 172 | 464, 500, 502 |
| commits, fast drive, no replica | 4698, 5054, 5507 | 3351, 4736, 4056 | 4627, 5132, 4671 |
| async standby | | 2306, 2341, 2398 | 4817, 4614, 4439 |
| sync standby | | 1958, 1871, 2150 | 2018, 2129, 2266 |
| into holes | | 772, 779, 829 | 3249, 3364, 3096 |
| during a first pass | | 1573, 1514, 1582 | 2460, 3050, 2847 |
| depth 32, in thousands, no replica | 98, 81, 80 | 57, 63, 62 | 71, 77, 79 |
| async standby | | 60, 67, 65 | 98, 93, 96 |
| sync standby | | 45, 49, 51 | 47, 50, 53 |
| 1 MiB, no replica | 6830, 6721, 7831 | 3757, 4837, 3701 | 4518, 5027, 4284 |
| async standby | | 1170, 1406, 1480 | 1606, 1370, 1433 |
| sync standby | | 1005, 1089, 1120 | 1030, 1110, 1057 |

The changes were not timed one by one, because the only machine for that varied twofold between runs. Stamps and listings together, and nothing else, took the owner's flushes from 2.2 to 1.01 on the fast drive.

**The guess that a sync standby would gain on a fast drive was wrong.** Its flushes fell from 2.18 to 1.01, and its commits rose by under a tenth. The owner's receipt probably ran beside the standby's round trips, but that has not been profiled.

## What was not built

- **One hash for each block.** A staged block still gets a CRC and an XXH3 for its record, and a sector-wise XXH3 for the table. Those were about a sixth of the guest's thread in writes of 1 MiB, and a twentieth at depth 32.
  Using the table's sum in the record changes what three stored formats mean.
- **A faster guest's thread.** At depth 32 its profile is flat, with no function above 3%. The lookups in the checksums' trees are the largest group.
- **Lanes that write their own records** on a standby. A write of 1 MiB with a sync standby still waits while one thread hashes it, adds its parity and writes it.
- **Cheaper marking of holes.** The first write into each 8 GiB of a disk marks 512 sectors of the map, with three system calls each and a sync. On a new disk of 2 TiB that is written evenly, it is the limit for the first seconds.
