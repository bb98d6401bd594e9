# Audits, and returns by a record

Date: 2027-01-10. Status: current.

## The problem

A return and a handoff to a standby both read the whole disk on both hosts, because [an old image may have changed](bugs/mirror-11-return-trusts-changed-image.md) and
[a standby may be damaged](bugs/finding-23-promotion-of-a-damaged-standby.md). At 25 Gb/s that took longer than a copy: 4.9 times for a return, and 2.5 times for a protected host.
Blocks have checksums now, so a copy can find its own damage.

## The options

| option | why, or why not |
| --- | --- |
| Trust the checksums, and read nothing. | A flipped bit would be found only after the old owner's image may be gone. |
| Send the blocks whose checksums differ. | They have 32 bits. A guest's overwrite that keeps one would be lost, and a large fleet would meet that. |
| **An exact record chooses what is sent, and checksums only audit** (kept). | A collision can then hide only damage, and never a guest's write. The destination still reads everything once. |

## An audit

The replica *inspects* its image against its own checksums, beside the stream and without a lock (`replica/standby/inspection.rs`). The owner sends digests of its stored checksums
(`mirror/sender/audit.rs`). Neither step decides anything: each names doubtful blocks, which are compared by hash. So a block that is written while it is inspected needs no care,
and neither does one without a checksum. A true difference starts the full comparison, which alone says that two copies differ.

An audit counts for an hour, and not across a restart of the owner. A handoff that is held for longer repeats it (`agent/copy/audit.rs`). The inspections of one drive share eight
threads, or four beside guests, and give way to those as a copy does.

## The record

The record is a backlog that the owner keeps for the retired copy, so it survives power cuts and further moves as a standby's does. The retired copy stores its *parting* once its image is
durable: the checkpoint, the inode and the time of the last write (`volume/heritage.rs`). A replica that takes the image over is its *heir*. It keeps the checksums and the checkpoint,
is sent the recorded blocks, and gets neither a recovery point nor a cutover before it has passed an audit.

A return compares in full if the parting is missing or does not fit, if its position is not among the owner's ancestors, if over an eighth of the blocks lack checksums, if the record has expired, or if the
audit fails. An image that is put back together with its checksums and its times fails the audit, unless each block that it lacks has kept its checksum.

Tracking costs a guest what an asynchronous standby does. A record therefore lasts an hour, unless the disk is tracked anyway. [That cost did not show](return-times.md#what-a-record-costs) in a measurement.

## The figures

[return-times.md](return-times.md) has newer ones, and what has changed since.

`tidewater-bench return` ran on a quiet machine of 32 cores, with drives in memory, TLS, 25 Gb/s, and guests that each wrote 8 MB/s at random. "Before" is 6d85be04. "After" is 35e3b7a6 with the
unmerged change below, which only the rows without a record use. Reads and sends are shares of the data.

| workload | | time, s | full copy, s | plain read, s | owners read | destinations read | sent | syncs at home |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| return, dense, 6 GiB | before | 10.3 | 2.08 | 1.05 | 1.05 | 1.16 | 0.103 | 25,619 |
| | after | 1.80, 2.01, 2.09 | 2.08 | 1.04, 1.56, 1.44 | 0.022 | 1.005 | 0.037 | 361 |
| | after, three drives | 1.00 | 2.08 | 0.67 | 0.022 | 1.005 | 0.029 | 462 |
| | after, no record | 8.4, 10.5 | 2.08 | 1.04, 1.42 | 1.05 | 1.06 | 0.10 | 14,671, 16,393 |
| return, thin, 4.8 GiB | after | 4.94 | 1.67 | 0.99 | 0.023 | 1.04 | 0.067 | 587 |
| protected host, 4.8 GiB | before | 4.19 | 1.67 | 1.08 | 1.01 | 1.29 | 0.32 | 11,070 |
| | after | 0.62, 0.68 | 1.67 | 0.83, 1.17 | 0.005 | 1.3 | 0.29, 0.23 | 1,032, 1,085 |
| protected host, prepared, 3.6 GiB | after | 0.16 | 1.25 | 0.91 | 0 | 0.025 | 0.015 | 279 |

- Every target of time was missed: 1.15 of the plain read for a return, 0.4 of a copy with three drives, 0.2 for a protected host, and 0.05 after a preparation.
- What a protected host sends, and its destinations read beyond their data, is probably the seeding of the next standbys, which begins before the last handoff.
- The thin return before, and the thin protected host after, did not end within the 45 s that each run had with its setup.
- Guests kept at least 0.98 of their rates in returns, and 0.92 on the protected host. The longest handoff took 10 to 56 ms, and 20 and 51 ms before.
- A preparation copies protected disks, as it did before, so its row owes nothing to audits.
- No disk of 2 TiB was run. The shares that a dense return reads were the same at 4.8 and at 6 GiB.

## Wrong guesses

- **The full comparison was thought to be bound by its one thread and its three syncs for each frame.** Comparing frames ahead of their turn on four threads, with one set of syncs for each batch, removed only 40% of the syncs and
  about a tenth of the time. The likely cause is that a reply waits for those syncs, and the sender's window follows the rate, so batches stay small. Answering
  at once, and syncing only before a kept block is overwritten, did help.
- **A standby's record is not only the blocks that differ.** It begins at the last checkpoint, up to a second before the standby was retired. The acceptance tests allow a standby those writes too.
- **An heir needs its image's list of lost blocks.** It is not sent the marks that it already has, so it would have served them as data to a clone. A review found that.
- **A standby whose drive hung in its inspection still looked caught up,** because its stream went on. It now reports that, and the evacuation goes elsewhere.

## How it is checked

`old_blocks.rs`, in the simulation and in the acceptance tests, has flipped bits, edited and older images, overwrites that keep their checksums, power cuts at each step, second moves, growth, trims and a restored registry.
`audits.rs` in the simulation shows what an audit reads. The random histories of returns run with heirs. After a crash an heir is audited again, so their check of what is resent counts only its data.

## What is left

- [The targets of time](return-times.md#what-stands-in-the-way) for one drive are missed.
- Damage that keeps its block's checksum passes an audit. A scrub still finds it.
