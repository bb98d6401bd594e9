# A checksum for each block

Date: 2027-01-09. Status: built, and on after `upgrade finish`. The first attempt is at 9c3ea84d, behind a flag.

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
| Which function? | The XOR of an XXH3 hash of each sector, cut to 32 bits. A partial write can still update it. | CRC-32C gave all versions of an ext4 extent block [one checksum](bugs/damaged-block-is-repaired-with-an-old-version.md). |
| Where do new checksums go? | Into memory and their log. A sweep merges them into the table once a disk has a million. | A cache of the table's pages makes three requests of each random write. |
| How is a lost write of the table told from one of the image? | Each page has a generation, and the log has the least that it must be. That takes 2 MiB for 2 TiB. | With only a checksum in each sector, an old sector would call 126 sound blocks bad. |
| What if the checksums are damaged, or cannot be stored? | They are computed anew. A log that refuses a write is [copied or retired](bugs/known-damage-is-forgotten.md), and memory goes on checking. | Failing the guest's write would break the promise that an overwrite needs no space. |
| What does a write of 512 bytes do? | It reads and checks its block first. A damaged block stays so until all its sectors have been written. | Taking the block's new checksum as it is would hide the damage. |
| Which data may repair a block? | Any that has its checksum, and agrees with the sectors written since. So the standby's lag does not matter. | Comparing positions would refuse nearly every async standby. |
| How does the data travel? | An owner asks every other copy for the block, stale ones too. A replica's damage is [mended like its bad sectors](lost-blocks.md). | At first only the standby's recovery point was read. A move back onto the only sound copy then never ended, and neither did a resync. |
| How do they begin under a running guest? | The layer is always in place, and passes requests through until the cluster has version 11. A write before that makes the whole image unproven. | Opening the copy anew would pause its guest. |
| What keeps 805ffc35 from writing without them? | The copy's `state` gets format 6 before the first log. Every other file keeps format 5. | Raising the format at once would keep a host from going back. |
| Is a bad sector listed as damage? | No. It has its own list. | See below. |
| What about files that were copied or put back? | Their checksums are computed anew. | They may each be from another moment. |

## What went wrong on the way

- **Checksums were taken from pages that the drive lacked.** A failed sync leaves clean pages behind, and a new replica took over such an image. One random history in several thousand showed it. The pages are now evicted first.
- **A repair could undo a flushed write.** CRCs are linear, so a partial write can update a damaged block's right checksum without knowing its right data. But a write that is replayed changes nothing in the image, so the checksum stayed that
  of the old version, which a lagging standby has. Reading the code found that. The first test for it let the mutant `repair-undoes-a-sector` live, because a tracker's first flush is never replayed.
- **A drain held the whole image while it waited for the file's own drain,** which hung the simulation.
- **An idle standby never asked for its damaged block.** It looked only at pings and checkpoints, and an idle stream may carry neither. The first run of its test passed by luck.
- **A read that failed for a while could become a lasting false report.** A bad sector was listed with its checksum. A partial write, or one that failed but landed, left that checksum in force. Reading the code found that.
  So an owner's bad sector is no longer repaired from its standby.
- **The checksums of an edited image were removed only after the evidence of the edit.** A crash in between would have kept them.

## The figures

All of these were measured with CRC-32C, and with one sync for each append to the log. XXH3 and [the second sync](bugs/last-entry-of-the-checksums-passes-for-torn.md) have been timed only [together with the other fixes](costs-of-the-bug-round.md).

Against 805ffc35, this is the agent's CPU time for one request over NBD to a lone disk of 256 MiB, in µs. Both are optimized debug builds, in three alternating runs on an overloaded machine, where rates would mean nothing.

| request | 805ffc35 | with checksums | ratio of the medians |
| --- | --- | --- | --- |
| write of 1 MiB | 503, 498, 513 | 757, 723, 757 | 1.5 |
| write of 4 KiB | 19.8, 19.7, 23.3 | 29.0, 34.5, 37.3 | 1.7 |
| read of 4 KiB | 17.0, 18.8, 18.3 | 26.0, 28.3, 30.2 | 1.5 |

That includes every other change since that release. A clone that shares its template's blocks now also reads them all. The other figures here are from 9c3ea84d.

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

Torture now fails on any report of a damaged or lost block that it has not flipped. There was none in these 1,335 faults, on three successive builds. Clock jumps count among them.

| mix | faults | result |
| --- | --- | --- |
| usual | 239 | passed |
| usual, with second drives and crash points | 360 | passed |
| rollbacks | 220 | passed |
| vms | 90 | passed |
| caches | 84 | passed |
| flips | 43, of which 20 flips | passed |
| flips, from 805ffc35 through `upgrade finish` | 171, of which 50 flips | passed |
| the same, earlier | 72, of which 23 flips | Failed, because the rig flipped 11 bits before the upgrade was finished. All 11 were read, and none of the 12 later ones. |
| flips, with TLS | 56, of which 24 flips | **Failed:** one disk recovered after 32.8 s instead of 30. |

In the last run the machine's load was above 150 on 32 cores. That disk answered requests in every second, but overlapping writes to parts of blocks queued for up to 7 s. Each of those now reads its block first, so the checksums may share the blame.

- The 15 tests in `lab/simulation/tests/checksums.rs` pass, as do `damaged_block_is_served.py` and `damage_replaces_a_sound_copy.py`. The four mutants still apply, but were not run again.
- These acceptance tests passed: checksums, verifying, scrubbing, upgrades, versions, backups, templates, imports, conversions, common points, returns, restarts, resizing, commits, and those of reverted images and of full, failing, hung and emptied drives.
  `a_recovery_stops_short_of_filling_its_host` failed, at a refusal by the controller that has nothing to do with checksums.
- 35 older stories about damage, failed syncs and restored files were played. Five needed the changes below, and then passed.

### The campaign

Torture then made 3,500 more faults, without counting clock jumps, and no agent reported a sound block. Every mix ran, at a load of 100 to 300 on 32 cores, and no recovery was late. Among the faults were 804 power cuts, 105 failed syncs,
137 failed flushes of drives that had held other data, and 295 flips. Six runs began with 805ffc35, of which three reached `upgrade finish`. 191 of the flips struck a disk under a busy guest.

| build | faults |
| --- | --- |
| with CRC-32C | 1,009 |
| three with XXH3 | 1,918 |
| two whose [reads hold no range](bugs/checked-reads-deadlock-behind-a-write.md) | 573 |

One run failed, because its rig was older than `rollout start`'s demand for `--expect-reboot`. Torture never met the deadlock of checked reads, which a benchmark's test found.

Of the outside check, two storms, four drills, `strict-plain` and the trial `storage` held, but made few faults. Their logs, which `strict-plain` does not keep, had one report, of a block that the trial had damaged. The trial `upgrades` did not finish,
because it expects the previous release to serve an imported file in place. An independent tester caused no false report either, but found the bugs that `bugs/` credits to testing of the checksums.

### The tests that changed

The nine tests of verifying and scrubbing that had failed change a byte of an image, and expect the copies to stay different. The damage is now mended at once. Their subject remains, since damage can be older than its checksum.
So they now change two sectors so that the block keeps its checksum, and no assertion has changed. The same goes for two tests of backup chains and four stories. Nobody else has checked that yet.

`failed_sync_of_another_file_hides_lost_writes.py` writes to its neighbour once beforehand, because opening a region flushed the cache that it needs filled.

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
- **Damage from before the checksums were last computed.** That happens after the upgrade, an import, a change of drive, a restore or a `chown` of the files, and any damage to `sums.log`.
- **Damage to an image that is still in place,** which has no checksums.
- **Damage on the way.** Each copy computes its own checksums as it writes its image. The logs have theirs, but the stream, the spill and the old blocks of snapshots and pins have none. A spill now has them [in memory](bugs/standby-takes-a-flipped-bit-from-its-spill.md).

## What remains

- The rates against 805ffc35 have to be measured on a quiet machine.
- No tester has put files back from a backup in ways that leave no evidence, which is the likeliest way to a false report.
- After a crash of a busy disk, damage in a sampled block [passes for a rollback](bugs/flipped-bit-passes-for-a-rollback.md).
- Torture flips bits only in small disks of their own, and never at the time of another fault.
- Nothing reads a lone disk in the background, so its damage is found only when something needs the block.
- The hash has no key, so it does not stop a hostile host that has a copy of the disk from forging a repair.
- The simulation's histories run with checksums, but then without steps in the middle of an operation, and its failovers do not.
