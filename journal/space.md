# A full host can still be evacuated

Date: 2027-01-04. Status: in force.

## The problem

While a disk has a peer, a guest's write is acknowledged from the staging log and reaches the image a few milliseconds later. On a full
file system that second step failed. The batch then stayed staged for ever, and blocked every later write, every trim, and the move that
would have cured the host. After a restart the copy could not replay the batch, so it did not open, and the alert called it missing.
Filling a 256 MiB tmpfs with `cat /dev/zero` under a held move showed all of this.

The missing rule was that **a write is acknowledged only if it is sure to find room**.

## The options

The table gives the CPU time of the guest's thread for one tracked 4 KiB write, in microseconds. Each figure is the median of five runs
of 60,000 scattered writes, in a release build, on a loop device over memory. The machine was heavily loaded, so wall times varied
severalfold and are left out, and differences under half a microsecond are noise.

| option | ext4, hole | ext4, overwrite | XFS, hole | XFS, overwrite |
| --- | --- | --- | --- | --- |
| no rule, as before | 2.7 | 2.6 | 3.5 | 3.1 |
| allocate each write's blocks before staging it | 17.4 | 4.7 | 28.4 | 5.1 |
| **claim part of a reserve, and allocate only if that fails** | 3.0 | 3.0 | 3.3 | 3.2 |

An untracked write gains one comparison of two counters. It took 7.3 before and 7.0 after on ext4, and 5.8 and 5.3 on XFS.

Allocating first is the simplest rule, but it costs six to eight times as much, and the logs would still need a reserve. Two other
options were not built. A threshold on free space does not hold against another program, which can take the rest at any moment. Letting
later writes and the mirror overtake a stuck batch would give up the single order of batches, on which recovery and standbys' points rest.

## The rule

Each agent keeps one file of allocated blocks, `DATA/reserve`.

- A write is staged either with a claim on the reserve, or after its blocks have been allocated in the image. Claims add up to at most half
  of the reserve, and count [whole units of allocation](bugs/volume-2-small-writes-wedge-a-full-xfs.md). They are given only while the reserve is whole and the file system had 32 MiB free when the batch began.
- An acknowledged write, a trim, the intent log, the first edit of a batch, a small metadata file or a socket that finds no room shortens
  the reserve and tries again. What it does not use is taken back at once.
- While the reserve is short, free space goes to it first. A write that needs new blocks gets `ENOSPC`, and overwrites go on.
- A destination or a standby never writes its data out of the reserve. It stops when the free space is down to the reserve's size, which
  leaves that much to the guests on its host. The planner does not count a move that waits for space against its source's link.
- If the reserve is gone and a restarted copy has no room for new logs, it opens without tracking. Its peers are then compared by hash.

The size is 8 MiB, plus 4 MiB for each owned disk, plus a sixteenth of the owned data up to 256 MiB, plus a thousandth of that data. It is at
most a sixteenth of the file system, or an eighth of a very small one. One 2 TiB disk makes it 2.3 GiB.

A move does not free space by itself, because the source keeps its stale copy for a day. Deleting that copy automatically on a full host was
rejected: it is the only second copy just after a move. `disk discard-copy` deletes it on an operator's word.

## What failed first

The first version passed every scripted test. It was then run with four guests overwriting at full speed, three held moves and a sync standby,
beside a process that appended to a file in a tight loop. The reserve ran out, and a move never completed. There were four causes.

1. Each compaction of the intent log removed the old file, and the other process took its blocks. Both logs now reuse their files.
2. The log could not be shortened until the image had been synced, which is put off for up to ten seconds. While the reserve is short, the
   commit now syncs the image itself, and the log no longer writes zeroes ahead.
3. Other disks' staging logs grew into space that had just been freed for somebody else. They now stay within the blocks that they have.
4. On tmpfs the other process took a quarter of each megabyte while it was being allocated, so the attempt failed and was repeated. Logs now
   draw 128 KiB at a time.

A guest's new data may also not use the last quarter of the reserve, which is kept for finishing moves. The same run then passed on tmpfs of
64 MiB, 256 MiB and 1 GiB, ext4 of 256 MiB and 100 GiB, and XFS of 320 MiB and 1 TiB, with a `kill -9` in the middle. The four disks took 4 MiB
of the reserve, and the looping process took up to 6 MiB more. On the 64 MiB tmpfs only 0.5 MiB of 8 was left.

## Limits

- ext4 keeps 5% of its blocks for root by default, and blocks that an unprivileged agent frees may go to those. The agent then
  [does without its reserve](bugs/history-6-root-fills-ext4.md), which is slower.
- A file system that copies on write needs new blocks for an overwrite. [On Btrfs](bugs/history-7-full-btrfs.md) the agent turns that off for its own files.
- An image that was imported from another file system has no reserve. Each tracked write to it allocates first, at the cost in the table.
  The alerts watch only the file system under `--data`.

## The alerts

`host_space_low` fires below a tenth of free space and ends at 12%. `host_full` fires below 16 MiB, or a hundredth of a small file system.
A forecast from the rate of growth would warn earlier on a fast-filling host, but it needs history that a new leader lacks.
