# Records travel ahead of a handoff

## The problem

Two kinds of handoff stalled a guest ten or twenty times as long as a plain move does. `tidewater-bench handoff --case plain,backups,standby` shows both.

- **A disk with backups.** The source packed each change record, the link carried it, and the destination rebuilt and stored it, all behind the closed gate. A million scattered blocks of
  2 TiB are 3 MB on the wire and 64 MiB of new bitmap. Each backlog also cost a sync of the image and one of the change index. The reported pause was nearly all of the stall.
- **A busy disk that goes to its async standby.** We first blamed the fold. But most of this stall lay *before* the gate closed, so the reported pause did not show it. The final throttle
  stops the guest until its writes have arrived, and an async standby is sent writes only at its heartbeat, up to 200 ms later. Inside the pause, the standby folded what the pre-sync
  had only logged, and started a tracker for the old owner's backlog.

The least that a pause needs is a round trip, the last writes, a sync of them, and the registry's commit.

## The options

Only the last was built. The others were rejected by argument.

| option | for it | against it |
| --- | --- | --- |
| Give a move's destination a sync standby's records (`replica/change_log.rs`) | There would be one mechanism. | Those must survive the owner's death, so each write waits for a sync of their file. The new owner must also convert them, behind the gate, which is the work that was to go. They cannot hold a standby's backlog. |
| Send a record once, and have the destination add the writes that it receives | The cutover would carry no blocks at all. | A stream also carries copied blocks and widened holes, so the records would be inexact. A standby's backlog gains blocks that nobody wrote, when a stream rewinds or a comparison differs. Every lane would have to mark. The last additions must be stored in the pause all the same. |
| **Send each backlog ahead, and let the source list what it gains** | It is exact, and the same for backups and standbys. Nothing has to be remembered across a crash. | The cutover carries about five bytes for each write since the last round of the pre-sync. A new attempt sends everything again. |

So a sync standby keeps its own records for a failover, and no code of theirs could be deleted.

## What was built

1. Backlogs go out in parts of 32 KiB, between the guest's writes. The destination stores them as an owner does, but with no checkpoint, so that nothing trusts them. Each round
   of the pre-sync sends the additions. The cutover's additions and checkpoint are one entry of the index, and all backlogs share one sync.
2. The destination starts its tracker during the preparation, if any backlog will come.
3. Each round of the pre-sync has a standby fold its log and sync its image.
4. While the gate is about to close, a standby is sent its writes as soon as it has acknowledged the last ones.

A sync standby takes the disk alone if an operator's promotion needs more than 4 s. So such a handoff sends ahead for only a second, and the cutover carries the other backlogs whole.

## Results

These are milliseconds, as the median (and the worst) of three alternating rounds of 12 handoffs, on a busy machine with its files on tmpfs. The options were
`--tls --guests vhost --disks 1 --hold --guest-mb-s 100 --changed-blocks 500000`. The guest's own writes stay within 32 MiB.

| case | median stall, before | after | longest stall, before | after | median pause, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| a plain move | 11 (15) | 19 (19) | 33 (41) | 25 (34) | 5.8 (7.5) | 6.5 (7.6) |
| 2 TiB with backups | 124 (580) | 15 (16) | 186 (1,189) | 26 (34) | 123 (523) | 6.8 (7.3) |
| to an async standby | 204 (213) | 13 (14) | 226 (249) | 20 (24) | 6.8 (11) | 6.2 (7.8) |

The plain move's difference did not repeat: in three more rounds both builds stalled for 17 ms. Syncs cost nothing on tmpfs, and a standby makes three more of them in the pause
than a plain destination does: of its log, its state and its change index. That was not timed on a slow drive.

Change 1 accounts for the gain with backups, since their tracker was started early before. Changes 2 to 4 were not timed one by one. But only change 4 acts outside the gate, so it
accounts for the fall of the difference between the stall and the pause, which here is all of the gain.

## What the simulation found

The new histories moved an old seed onto a fault of the standby's own records. A spill forgets a trim of a hole, so no fold listed it. A restore was right all the same, but a backup promises
to mark every trimmed block. Our first guess was that a comparison by hash had hidden the write. That was not the cause, but it could happen, so records are now shared only after such a comparison.

## What is left

The cutover still carries the blocks that are in flight to *another* standby, which are a second or two of the guest's writes. A promoted sync standby still frees its own records behind the gate.
