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
| Does a disk with no replica always have a log? | Only while its guest commits. | Its bulk would pay for a copy and a second thread, and every idle disk for a file. |
| How is a durable write recorded without a change of thread? | The guest's thread submits it to a one-request ring in `/dev/shm`, and its own ring polls that one. | A linked request that clears a mark is cancelled by a kill, so a sound flush would count as failed. Putting the whole ring in shared memory needs a ring of our own. |
| How do several threads stage at once? | Each claims room under a short lock, copies and checksums without it, and then links its entry. | Publishing a write before its copy lets a read see data that a kill then loses. |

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

- After a crash, the raw image of a disk with no replica may lack flushed writes until the agent has opened it.
- Two bad blocks in one record keep a copy from opening. Before, that was so only while the commit log was open.
- An agent whose `/dev/shm` or mounts do not outlast it, as in a container, loses its unflushed writes when it is killed. Its guests were disconnected in that case before, too.
- With 20 busy disks, the source of `tidewater-bench footprint --scale 0.5` peaked at 425 MiB, of which 117 were shared memory and page cache. That is one run, on a busy machine.

A tracker now gives up its thread after four idle seconds. An idle agent with six standbys has 9 threads, where 14f354d1 has 13. Six of the nine belong to its streams.
