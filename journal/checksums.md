# A checksum for each block

Date: 2027-01-08. Status: in force with the agent's `--checksums`, which is off by default. [What remains](#what-remains) says why.

## The problem

A bit that a drive had flipped was served, moved and promoted. When two copies differed, nobody could tell which was right.

An image is overwritten in place, and its checksums lie elsewhere, so a power cut can keep one without the other. Afterwards an unflushed write that has landed looks
exactly like damage. Only something that was durable *before* the write can tell them apart. Every design is a choice of what that is.

## The options

| what is durable before a write | what a crash leaves unchecked | cost | verdict |
| --- | --- | --- | --- |
| The data, in the log | nothing | Bulk is written twice. [That was measured](one-log.md#where-an-unflushed-write-waits): 2.0 bytes for each, and half the rate at depth 32. | No. |
| The old and the new checksum, beside the block | torn blocks | A sync for every second write to a block, and the image is no longer raw. | No. |
| The blocks' numbers, in the owner's and the standby's existing logs | the last 2 s of writes | A lone disk needs a log, which [costs it a fifth of its commits](one-log.md#the-figures) and lets one bad sector stop it. A first pass, a spill, `put_back` and a discarded log each need a rule of their own. | Not first. It would save one sync for each batch. |
| A bit for the region, as in dm-integrity's bitmap mode | every region in use | One sync when a region is first written. | **For single writes.** |
| The blocks' numbers, in a log of the checksums' own | the last 2 s of writes | One sync for each batch that reaches the image. A small flush does not wait for it. | **For batches.** |

Only the last two were built. They are one mechanism, which opens a range of any size. It stands between `Image` and its file (`volume/checksums/`), so every reader and writer is covered without knowing of it,
and a mismatch takes the paths that bad sectors already had. The header of that module has the rules.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where do new checksums go? | Into memory and their log. A sweep merges them into the table once a disk has a million. | A cache of the table's pages makes three requests of each random write. |
| How is a lost write of the table told from one of the image? | Each page has a generation, and the log has the least that it must be. That takes 2 MiB for 2 TiB. | With only a checksum in each sector, an old sector would call 126 sound blocks bad. |
| What if the checksums are damaged, or cannot be stored? | They are computed anew. A log that refuses a write is removed, and memory goes on checking. | Failing the guest's write would break the promise that an overwrite needs no space. |
| What does a write of 512 bytes do? | It reads and checks its block first. A damaged block stays so until all its sectors have been written. | Taking the block's new checksum as it is would hide the damage. |
| Which data may repair a block? | Any that has its checksum, and agrees with the sectors written since. So the standby's lag does not matter. | Comparing positions would refuse nearly every async standby. |
| How does the data travel? | An owner reads its standby's recovery point, as it does after a power cut. A replica lists the blocks in its next hello, as it does its tail. | New messages need protocol 11, which could not run beside version 9. |
| What about files that were copied or put back? | Their checksums are computed anew. | They may each be from another moment. |

## What went wrong on the way

- **Checksums were taken from pages that the drive lacked.** A failed sync leaves clean pages behind, and a new replica took over such an image. One random history in several thousand showed it. The pages are now evicted first.
- **A repair could undo a flushed write.** CRCs are linear, so a partial write can update a damaged block's right checksum without knowing its right data. But a write that is replayed changes nothing in the image, so the checksum stayed that
  of the old version, which a lagging standby has. Reading the code found that. The first test for it let the mutant `repair-undoes-a-sector` live, because a tracker's first flush is never replayed.
- **A drain held the whole image while it waited for the file's own drain,** which hung the simulation.
- **An idle standby never asked for its damaged block.** It looked only at pings and checkpoints, and an idle stream may carry neither. The first run of its test passed by luck.

## The figures

These are three alternating runs of one release build without and with `TIDEWATER_CHECKSUMS=true`, on a virtual machine with 32 cores, in requests a second. No check of the data failed, and the last run with checksums was disturbed.
The commands were `serving --guests vhost --size-gib 1 --seconds 1`, whose random requests are skewed, and `mirroring --seconds 2` for the last row. Runs this short hardly meet the upkeep, and a disk of 1 GiB has all its checksums in memory.

| pattern | replica | without | with | ratio of the medians (worst pair) |
| --- | --- | --- | --- | --- |
| `read_d32` | none | 116901, 112237, 111925 | 98033, 94294, 89392 | 0.84 (0.80) |
| `read_d32` | async | 110639, 109281, 117162 | 108459, 104936, 99529 | 0.95 (0.85) |
| `read_d32` | sync | 92894, 76109, 94529 | 81871, 83376, 55632 | 0.88 (0.59) |
| `read_d1` | none | 16684, 15044, 14553 | 16355, 15171, 15552 | 1.03 (0.98) |
| `read_d1` | async | 18253, 14862, 16358 | 14200, 16604, 11661 | 0.87 (0.71) |
| `read_d1` | sync | 8757, 7442, 7960 | 8636, 8305, 6258 | 1.04 (0.79) |
| `write_d1` | none | 13138, 12551, 13320 | 13204, 11640, 11497 | 0.89 (0.86) |
| `write_d1` | async | 23199, 19435, 24223 | 23499, 21662, 17219 | 0.93 (0.71) |
| `write_d1` | sync | 8161, 7187, 7626 | 7868, 7523, 6147 | 0.99 (0.81) |
| `write_d32` | none | 106389, 114303, 97907 | 94407, 91578, 80011 | 0.86 (0.80) |
| `write_d32` | async | 126662, 104291, 120551 | 98796, 91558, 68502 | 0.76 (0.57) |
| `write_d32` | sync | 63908, 57255, 63547 | 61934, 62444, 43004 | 0.97 (0.68) |
| `write_flushed` | none | 6624, 7069, 5855 | 6868, 6340, 5638 | 0.96 (0.90) |
| `write_flushed` | async | 4562, 4544, 4883 | 5405, 4798, 3957 | 1.05 (0.81) |
| `write_flushed` | sync | 2991, 2704, 2738 | 2728, 2363, 2312 | 0.86 (0.84) |
| `sequential_1m` | none | 9937, 9774, 9872 | 5404, 4627, 3766 | 0.47 (0.38) |
| `sequential_1m` | async | 1846, 2108, 2073 | 1561, 1613, 1141 | 0.75 (0.55) |
| `sequential_1m` | sync | 1355, 1200, 1221 | 1147, 1161, 1043 | 0.94 (0.85) |
| `write_d1`, into the holes of 2 TiB | none | 5272, 5349, 4257 | 4445, 4224, 3684 | 0.80 (0.79) |

The target is 0.9. **It is missed for large writes, for most requests at depth 32, and narrowly for several others.** Nothing has been tuned since. Uniform reads over 2 TiB and evacuations were not measured.

- A lone disk's thread took 101 µs for a MiB, and now takes 216. A CRC at about 30 GB/s needs 35 of those, so one thread cannot exceed about 0.75. The rest was not profiled. The next step is to compute the checksums while the data is copied from the guest.
- A tracked write's checksums are computed twice, for the log and for the image. With a sync standby, 1 MiB costs the owner 0.92 syncs instead of 0.51. Opening a batch's blocks by its record in the log would save both.

Memory and CPU time were measured with a stand-in for an image of 1 TiB, in a debug build on a busy machine, in one run each. It got up to 1.8 million random writes, with upkeep after every 200,000.

| pending checksums | added peak memory | a write of 1 MiB, and its upkeep | a write of 4 KiB, and its upkeep |
| --- | --- | --- | --- |
| one `BTreeMap`, and a list for each write | 79 MiB | 101 and 55 µs | 3.3 and 2.0 µs |
| **a sorted list for each 16 MiB, and shared lists** | 45 MiB | 54 and 27 µs | 3.0 and 0.7 µs |

The second run had half as many large writes between two rounds of upkeep, so part of its gain in memory may come from that. Twenty such disks would take 0.9 GiB of the 1 GiB that is allowed. That is an extrapolation, and a tracked disk's open blocks come on top.

Torture's usual mix passed one run of 200 s with checksums, with 98 faults, 12 power cuts and 313 handoffs, and no agent reported damage. It showed that a drive which failed during a start cost the checksums, so that start is now tried again.

## What was tested

- `lab/simulation/tests/checksums.rs` raised no false report in 8,668 power cuts, and catches four mutants. No existing test was changed or replaced.
- With checksums, the acceptance tests of moves, returns and standbys pass. So did those of restarts, resizing and reverted images, and the run of torture, before `pending.rs` was written.
  One test of scrubbing and eight of verifying failed before that run was stopped. They seem to rely on damage staying in a standby, but their messages were not read.
- Without checksums, the tests of `volume`, `mirror`, `agent` and the simulation pass, as do the acceptance tests of upgrades. No cluster has mixed this build with one of file format 5, or agents with and without the flag.

## What they do for the known defects

| defect | with checksums |
| --- | --- |
| review 42, a flush that fails for another program | The lost write reads as an I/O error instead of as old data. The guest's flush still succeeds, so the limit stays. |
| review 141, an older image | It was fixed before, and its stories still pass. |
| review 1045, a bad sector under a log | No change. It concerns writes. |
| review 1193, a backup of live files that is put back | No change, because such files lose their checksums. Checking the whole image against them before it is served, and quarantining it at a mismatch, should catch all but the open blocks. |

## What is not caught

- **Damage that nothing has read before a crash finds its block open.** With a replica, that concerns the last 2 s of writes. On a lone disk or during a first pass it concerns every region that was written in the last 32 s,
  which may be the whole disk. A region has 16 MiB, or a 256th of the disk. A kill counts as a power cut here, although shared memory could make it exact.
- **Damage from before the checksums were last computed.** That happens after an import, a change of drive, a restore of the files, a start without `--checksums`, and any damage to `sums.log`.
- **Damage on the way.** Each copy computes its own checksums as it writes its image. The logs have theirs, but the stream, the spill and the old blocks of snapshots and pins have none.
- **Data that the file system has turned into a hole** fails a read, a move and a scrub. But until one of those has met it, a backup, a template or an outrun stream copies it as zeroes.

One pair of faults can still raise a false report: the drive loses or damages the last record of `sums.log`, and the power fails before the next.

## What remains

1. **A bad block cannot travel,** so a disk that has one with no good copy cannot move. That, and checksums on the wire, need protocol 11. So do a disk's opting out, progress in `disk show`, the event, the count for each drive, and repair from a move's
   destination or a stale copy. Until then the switch stays off.
2. A block that was written in part while it was damaged is repaired only if the damage lay in other sectors. Otherwise its standby must be promoted.
3. An old copy is still dropped without its successor having been read back. Handovers from standbys and returns still compare everything first.
4. The samples and the sampled last write stay, because disks without checksums need them.
5. Torture has no silent faults. The simulation's histories run with checksums, but then without steps in the middle of an operation, and its failovers do not.
6. The scrub keeps no place across restarts, and has no flags. No test runs the agent's loop for it.
7. A standby that has repaired itself keeps `copy_differs` until the next verification. The failures of the tests of scrubbing and verifying must be understood before checksums become the default.
8. The missed targets above.
