# A snapshot is never given up for room

Date: 2027-01-10. Status: decided.

## The problem

A full drive used to drop its oldest snapshot or pin, so that no overwrite would fail. Testers then destroyed snapshots in six ways with no fault, because a merge, a trim, a backup, a reader or a stale copy
each filled the drive for a moment. Four mechanisms freed space, and nothing ordered them. An alert told of each loss, but the data could not be had back.

## The decision

An overwrite that needs room is refused, as a write into a hole is. That takes three things.

**One order on each drive** (`storage/room.rs`): overwritten blocks, layers that wait for their merge, stale copies, indexes, views, incoming layers, backups. A caller displaces only what ranks below it.
The primitive frees one thing and returns, because a quota or XFS can refuse a write that the free space seems to allow.

**Room before the acknowledgement** (`volume/tracking/tracker/admission.rs`). These were the options. None was timed.

| option | verdict |
| --- | --- |
| Count claims against the free space. | Another program can take that, and an acknowledged write would then stall its disk. It is used only for a standby's fold and for a revert, which can wait. |
| Allocate places ahead in the layer. | An entry of zeroes leaves its place unused, so a guest that fills holes would pay twice. Btrfs cannot do it. |
| Save every old block before the acknowledgement. | It costs a read, a write and a sync for each first overwrite. It is used when under 32 MiB are free, or the reserve is spoken for. |
| Let the host's reserve stand for the old blocks, as it does for holes. | Chosen for the common case. It adds a look at a bitmap and an atomic addition to a write that needs a save. |

A write that was staged before a snapshot began has no room for it. So taking a snapshot now holds new writes until the staged ones have landed, as it always did for a VM's several disks.

Where the reserve promises nothing, as on an ext4 that keeps blocks for root, saving first would slow every first overwrite. There a save is put off while 256 MiB are free beside the headroom.
If root takes all that within the moment for which a write is staged, the write stays in the log, and its disk refuses writes until there is room.

**Merges in one batch of room** (`volume/history/merging.rs`). Each batch is made durable in the earlier layer and then punched out of the later. On a short drive, the blocks that were hidden from the start are
punched first, and a batch is at most 1 MiB, which may come from the reserve. Keeping an unwanted layer unmerged needs no copying, but hourly backups would reach the most layers in 13 days.

## Wrong guesses

- Claiming room for backups too seemed simpler. It made a guest's write wait for the chain's lock on a short drive, for an instant that gives way anyway. The simulation hung on that.
- Disconnecting a snapshot's readers frees nothing, and had been what broke its move off a full host.

## What it costs

- **Availability.** On a full drive the first overwrite or trim of a block after a snapshot or a common point gets ENOSPC. A full standby may be unable to fold, and so to take over, until it has room or its snapshots are deleted.
- A standby with snapshots takes in only what leaves room for their old blocks.
- A merge has up to three syncs for each 16 MiB, where it had one.
- No format changes.
