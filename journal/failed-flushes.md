# Treating a failed flush as a power cut

Date: 2027-01-10. Status: in force.

## The problem

A drive that fails a flush may drop its cache, and only the thread that asked is told. The agent used to open the affected copies anew, and go on. But the cache also holds the file system's writes.
A dropped part of the journal [costs later flushed writes](bugs/failed-flush-breaks-the-journal-of-ext4.md) at the next power cut. Dropped metadata on its way to its own place can be restored only from the journal.

## Options

Each was tried five times on ext4, with a power cut afterwards.

| what follows the failure | a gap in the journal | dropped metadata |
| --- | --- | --- |
| The agent goes on. | Later flushed writes are lost. | |
| The file system is frozen and thawed, or the host reboots in order. | Nothing is lost. | Neither of two disks can be read again. |
| **The file system is shut down without its log, and mounted again.** | Nothing is lost. | Nothing is lost. |

The freeze was the wrong guess, and was even advised for a time. XFS carries on in the same way under Linux 6.1, and shuts itself down under 7.3. With the replay, guests flushed again 1.4 s after the failure, on ext4 and on XFS.
One second of that is systemd's pause before a restart.

## The design

**The stop** is one flag for each mounting of a file system (`storage/drive_cache.rs`). It replaces each file's account of its unsynced writes, the counts of failures, and the rewriting of records that might have been dropped.
An empty file in `/dev/shm` carries it to later agents. Its name has the inode number of the file system's directory in sysfs, which changes only once the kernel has really let go of the file system.

**The replayer** is a root service with a socket. The agent sends only numbers of mountings, and the service takes the directories from root's settings. Two other ways were rejected.
A path unit that watches for the stop's file cannot keep a restarted agent off the bare mount point, which that would take for an empty drive. A step before the agent's start comes too late, and never if the agent hangs.
With the socket, an agent's first question waits for any replay that is under way.

**A durable write fails alike for a bad sector and for its flush.** Taking both for a failed flush would replay the drive for ever over one bad sector under a log. Making the two steps separately would slow every commit.
So after such a failure the agent flushes, and writes the same data again without a flush. Only if the drive takes the first and refuses the second was it a bad sector.

**A sync whose result nobody knows** is left by every kill of a busy agent before Linux 6.5. Stopping for that would make a kill cost a reset of the machine wherever the drive cannot be replayed.
So such a drive is replayed if that is possible, and is otherwise used as after a power cut. It is [shut down only once it has been unmounted](bugs/kill-leaves-a-busy-drive-shut-down.md).

**Shared memory outlasts a replay,** unlike a power cut. A copy's witness used to prove that its unsynced writes were kept. It now names the page cache, and a copy that finds another one undoes its writes to new blocks.

## What remains

See [the limit](limits.md#a-dropped-cache). A failure of the root file system is never replayed, because that holds other files. Btrfs hears of every failed flush itself, and stays read-only until it is mounted again.
