# Noticing that an imported image was reverted without its state

Date: 2027-01-05. Status: in force only for [images that are still in place](own-images.md).

## The problem

An imported image may lie on a volume of its own. If that volume is reverted to a snapshot, the copy's state under `--data` is not.
Every check for a rollback compared positions, and the position is in the state file. So the owner served old data beside a `current`
sync standby, and no alert fired. Four of the five tests in `lab/acceptance/tests/acceptance/reverted_images.rs` fail on commit 94616d9.
The fifth shows that a reboot or a power cut is not taken for a revert.

## The options

| option | why not, or why |
| --- | --- |
| compare the image with a replica by hash after every remount | It reads the whole disk after each reboot. It cannot tell a revert from unflushed writes that a power cut dropped, and it needs a replica. |
| store the image's modification time | The kernel changes it with each write and makes it durable when it likes, and the promise would rest on a clock. |
| keep a counter in a file beside the image | It would work without extended attributes. But the agent is given the file and not its directory, and a revert of that one file would leave the counter alone. |
| **keep a counter in an extended attribute, and its last durable value in the state file** | Chosen. A snapshot includes the attribute, and the agent needs no further permission. |

Only the last option was built. An image on the same file system as its state has no counter, because the two can only go back together.

## When the counter rises

While the disk has a replica, the counter rises at every sync that follows a write. That is before a flush is acknowledged, and before the
intent log records the sync. With no replica, it rises before the next report after a flush, so a flush stays one sync. It also rises
when the copy is opened or closed, and when tracking starts. So with no replica, a revert goes unnoticed if it undoes only what was flushed
since the last report before a crash.

The first plan was to set the attribute and then make it durable together with the data, in one `fsync`. That is wrong, because the file
system may commit the attribute first. A snapshot from that moment has the new counter and lacks the flushed data. So the data is synced
first, then the attribute, and then the state file.

`lab/simulation/tests/reverted_images.rs` puts a kill, a power cut, an I/O error or a full disk at any operation, and takes snapshots at any
operation. It passed 100,000 seeds. It fails with each of these changes: one `fsync` for the data and the attribute, `fdatasync` for the
attribute, and storing the state before the attribute is durable.

## What a reverted copy does

`Volume::open` stores the quarantine itself, so the agent never sees such a copy as live. The copy gives up its staged writes, because
applying them to an older image would make one that matches no point of the disk. It reports the position zero, so that every replica
counts as newer than it and none is discarded for being behind.

## File systems that refuse the attribute

Some file systems have no extended attributes, and a full XFS refuses to change one, even to a value of the same size. A full ext4 allowed
it. In both cases the agent logs a warning, leaves the counter as it is, and tries again at the next sync. A revert can then go unnoticed,
and the guide says so. Refusing the import, or failing the flush, would keep a disk from being moved off exactly the storage that it most
needs to leave. If the state file holds a counter and the file system no longer supports attributes, the copy cannot be opened.

Since [history 2](bugs/history-2-refused-counter-hides-revert.md), the time of the image's last write stands in for a counter that is refused.

## The cost

One guest wrote 4 KiB and flushed, 2,000 times over NBD, taking turns between two imported disks of one agent. The file systems were ext4 on
loop devices, the build was an optimized debug build, and the machine was busy with other work. The table gives the median time of a write and
its flush, as a range over the runs in which the device was fairly quiet: six runs for the first two rows, and two for the last.

| the disk has | image beside its state | image on its own volume |
| --- | --- | --- |
| no replica | 0.57 to 0.72 ms | 0.54 to 0.68 ms |
| an asynchronous standby | 0.99 to 1.10 ms | 2.49 to 2.77 ms |
| a sync standby | 2.74 to 2.75 ms | 3.56 to 3.69 ms |

So the two extra syncs cost about 1.5 ms, of which the wait for a sync standby hides some. While other work saturated the device, the
worst run had 4.0 ms against 15.3 ms with an asynchronous standby. Flushes that arrive together share one raise of the counter.
