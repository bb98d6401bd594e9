# One log on the owner

Date: 2027-01-08. Status: in force.

## The problem

A *commit* is a small write and a flush. It ran at 0.4 of the bare drive's rate with no replica, and at 0.2 to 0.4 with an async standby or during a move. Traces showed three causes.

- An owner had three logs. A flush took one durable write only if the disk had a replica and its commit log happened to be open. That log was closed and reopened every 512 commits, at five syncs.
- Every recorded sync changed thread four times, and a staged write changed it twice whenever guests shared a thread.
- Commits and the checkpoints of a move took turns at one lock, and each checkpoint held it for a sync.

## The design

[The design of storage](../docs/design-storage.md#the-log) describes it. These were the choices.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Does every record have its data? | No. Bulk gets a *bare* record, and its flush syncs the image. The same rule serves a tiny log, and an image that is in place. | Logging all data doubles what a drive writes, and needs a log of tens of MiB for every disk. |
| What keeps a replay from undoing a bare write? | A bare record may overlap no unsettled record with data. Otherwise the log is settled first. | Settling before every bare record would cost a mixed guest two more syncs for each burst. |
| Where does the log start? | Each record says which are settled, and recovery scans the ring. | A pointer in `state` costs a sync at each turn of the ring. |
| How does the last record survive damage? | Its head is written twice, and its data has one block of parity. A commit of 4 KiB takes 16 KiB as before, and one of 1 MiB takes 1% more. | Two whole copies double large commits. One parity block for head and data saves 4 KiB, but then a lost head has to be searched for. |
| Does a disk with no replica always have a log? | Only while its guest commits, and only with `--log-commits`. | Its bulk would pay for a copy and a second thread, and every idle disk for a file. |
| How is a durable write recorded without a change of thread? | The guest's thread submits it to a one-request ring in `/dev/shm`, and its own ring polls that one. | A linked request that clears a mark is cancelled by a kill, so a sound flush would count as failed. Putting the whole ring in shared memory needs a ring of our own. |
| How do several threads stage at once? | Each claims room under a short lock, copies and checksums without it, and then links its entry. | Publishing a write before its copy lets a read see data that a kill then loses. |

## The figures

These are three alternating runs of `serving --tls --guests vhost --scale 0.25 --size-gib 2 --seconds 1` on the benchmark's box, in requests a second. *Old* is fe35e1ed, and the switches are in cd39c884.
Its drive is a loop device with no FUA, so a durable write is still a write and a flush there, of about 60 µs each. The first old run was disturbed. No drive with FUA or a slow flush has been measured.

| commits, one at a time | no replica | into holes | async standby | during a move |
| --- | --- | --- | --- | --- |
| fio, beside the old | 5771, 8247, 8683 | | | |
| old | 5272, 5544, 5531 | 1301, 1774, 1770 | 2171, 3150, 3588 | 892, 1561, 1257 |
| fio, beside the new | 7149, 8438, 8218 | | | |
| QEMU | 5259, 4528, 2999 | | | |
| no log: the image is synced on the guest's ring | 6326, 5485, 5238 | 1631, 1712, 1872 (another run) | | |
| the log | 2092, 3545, 3690 | 3375, 3475, 3298 | 3756, 3414, 3477 | 1922, 1686, 1720 |
| the log, and polling for 600 µs instead of 150 | 4210, 3812, 3694 | | | |
| **the log, and a flush that starts before it is asked for** | 4825, 4470, 4022 | | | |
| the log, and both | 4843, 4502, 3679 | 4510, 4052, 4192 | 4911, 4673, 4180 | 2188, 2130, 2033 |

The early flush is kept. Longer polling adds nothing to it with no replica, and costs CPU time, so it is not. The other columns were not run with the early flush alone.
In an earlier run, applying batches 25 ms later gave 2851, 3468 and 3984, and leaving the durable write unrecorded gave 4573, 4146 and 5231. Neither is kept, and the second is unsafe.

**The guess that a log speeds up every commit was wrong.** On written blocks of this drive it is a fifth slower than syncing the image, and so than the old engine. It writes 16 KiB for 4, and the image later.
It is 2.3 times as fast into holes. So a lone disk should start its log only if its image's syncs are dear. That rule has not been built.
A log also lets one bad sector stop the disk (review 1045), and makes copied files depend on it (1046). So **a lone disk's log is off by default**, and `--log-commits` turns it on.
By default the targets for commits are all missed. They get 0.65 of fio with no replica and about 0.55 with an async standby, instead of 0.8. Holes get 0.3 of written blocks, or 0.9 with the switch.
A moving disk keeps about 0.4 of its commits instead of 0.8.

| with the log, before the early flush | old | new | QEMU |
| --- | --- | --- | --- |
| 16 committers, no replica, in thousands | 18, 28, 26 | 17, 24, 28 | 18, 20, 17 |
| 16 committers, async standby | 13, 19, 17 | 23, 23, 21 | |
| depth 32, async standby | 57, 82, 76 | 100, 105, 124 | 86, 60, 84 (no standby) |
| the same, beside 15 idle neighbours | 24, 35, 9 | 134, 106, 115 | |

### Where an unflushed write waits

It can wait in shared memory, or be appended to the log at once. The second is in a44090e1, without its recovery. These runs had an async standby and no early flush.

| | shared memory | appended at once |
| --- | --- | --- |
| depth 1, in thousands | 20.8, 24.8, 20.7 | 4.5, 8.1, 8.4 |
| depth 32, in thousands | 100, 105, 124 | 34, 55, 56 |
| commits | 3756, 3414, 3477 | 3604, 4596, 4763 |
| 16 committers, in thousands | 23, 23, 21 | 8, 20, 21 |
| 1 MiB writes | 1779, 1790, 1509 | 1128, 1597, 1497 |
| bytes that the drive writes for each of those | 1.1 | 2.0 |

Appending wins only for single commits, because the drive starts sooner. The early flush gets the same for shared memory, which is kept.

## What it keeps of the old logs' lessons

- **A rolled-back log.** One that ends before `state` or the change index is never replayed, and keeps the copy from opening. An image that is in place still holds every flushed write itself.
- **A rolled-back device.** Shared memory survives that, and its later writes would raise the copy's position and hide the rollback. So the buffer is keyed to the mount.
- **A damaged or missing buffer** is admitted as a loss. Taking a missing file for an empty one would have been simpler, but anything that cleans `/dev/shm` would then lose writes in silence.
- **A full `/dev/shm`.** A write that finds no memory is applied before it is answered.
- **A full drive.** The log's blocks are written ahead, so an overwrite needs no space at all.
- **A hung drive.** The guest's thread touches only memory and its ring. The free space is looked up by whoever applies batches.

## What went wrong on the way

- The first version made room in a full log while the guest's future held the log's lock. The failover's simulation hung, because a blocking thread waited for a future that nobody polled. That work now starts over on a blocking thread.
- A log that grew fourfold and took records of a quarter of its size left a commit of 160 KiB bare, where the commit log had taken it. A story about bad sectors showed that.
- Starting to track took seven syncs instead of three, and a handoff can wait for that. It now takes four.
- The random histories no longer caught the mutant `replay-over-later-batch`, because a power cut now takes the whole buffer. `damage_to_the_write_buffer_undoes_no_flushed_write` catches it.
- The serving benchmark's standby ran out of room, because its guest could now outrun the link.

## What it costs

- With `--log-commits`, after a crash, the raw image of a disk with no replica may lack flushed writes until the agent has opened it.
- Two bad blocks in one record keep a copy from opening. Before, that was so only while the commit log was open.
- An agent whose `/dev/shm` or mounts do not outlast it, as in a container, loses its unflushed writes when it is killed. Its guests were disconnected in that case before, too.
- With 20 busy disks, the source of `tidewater-bench footprint --scale 0.5` peaked at 425 MiB, of which 117 were shared memory and page cache. That is one run, on a busy machine.

A tracker now gives up its thread after four idle seconds. An idle agent with six standbys has 9 threads, where 14f354d1 has 13. Six of the nine belong to its streams.
