# A backup's changes are a backlog that is never sent

Date: 2027-01-05. Status: in force.

## The problem

An incremental backup needs one instant of the disk, and every block that was written since an earlier instant. If the list lacks one block, every later backup of
the chain is wrong, and nobody notices until a restore. The list has to last for a day, through crashes and handoffs. The instant should come from the standby,
which is another host than the one that sees the writes.

## Where the changes are recorded

Only the last option was built, so there are no measurements of the others.

| option | verdict |
| --- | --- |
| Keep a hash of each block, and compare | Each backup would read the whole disk, and 2 TiB has 8 GiB of hashes. |
| Keep a bitmap in memory, and store it at a clean stop, as QEMU does | Every crash would cost a full backup. |
| Record only on the standby | A disk with no standby needs another way. |
| **Keep a backlog on the owner, as for a replica to which nothing is sent** | Chosen. It needs no new entry in the intent log, and no new message in a stream. |

A backlog already lists every block in which the disk may differ from some image, including the writes that a power cut has undone. It already travels with the cutover.
[returns](returns.md) uses one in the same way.

## The instant need not be exact

The first idea was to mark the instant in the stream, so that the standby would freeze exactly where the owner switched from one record to the next. But a standby that is
catching up has no such point, and a sync standby's points fall inside batches.

It is enough that the new record starts no later than the snapshot, and that the old one is read no earlier. So the owner begins the new record, the standby freezes any
later point, and the owner then reads the old record. What the guest writes in between is in two backups. That is a fraction of a second of a day's writes.

## Rollbacks

A change record is rolled back together with its image, and so stays true of that image. There is one exception. An owner that goes back to between the start of a record and
its snapshot lacks writes that the backup has, and has no record of them. So a record counts only once it has been *confirmed*, after every write in the snapshot has been logged.
The simulation reverts the owner's device and checks this without any roll call. The mutant `unconfirmed-change-record` shows that this check can fail.

Records are found by a random id from the registry, and not by the backup's name. An owner that was rolled back would otherwise offer its record of an older backup with the same name.
For the same reason, a backup that reuses a name is no base until it has been ended: its `backup begin` may have timed out, and the operator would then mean the older one.
After an operator has overruled a wait, no earlier record is used at all.

## Failovers

The owner's records die with the owner, and a failover of a host would then be followed by a full backup of each of its disks. To send the records along with each recovery point would
put them in the path of every write. Instead a sync standby is given a copy of each record once, and from then on lists every block that it folds. That costs one sync for each fold that
touches a new block, on a thread that no guest waits for. An async standby has no such list, because it takes a disk only by force, and no earlier record is then used anyway.

The mutants `unsynced-change-log` and `early-change-log` break its two rules.

## Damage

A reader of the code found that a chain stayed wrong for good if one of its backups had come from a standby with a damaged block. A scrub finds the block and a repair replaces it, but
the guest has not written it, so no later backup read it again. Marking the repaired blocks in every change record would be cheaper than a full backup. But a scrub does not list the
blocks, and the damaged standby may be replaced instead of repaired. So a new difference simply ends the trust in every backup that the record lists.

## A whole VM

A protected VM's standbys already have [points in common](common-points.md), and any such point that follows the new records will do. Otherwise the owner stops staging writes on all
the disks, applies what is staged, and opens the snapshots. A cut would spare the guest that pause, but a cut can fall inside a batch, and the owner's image never equals it.

## What is not kept

A snapshot ends with its agent's process. To keep it, each block would have to be saved durably before it was overwritten, which is a sync in the path of every batch. A backup
that is given up costs only its own time, because the change records are still there.

## What it costs

These figures are from a debug build on a busy machine, so they show only the size of each effect.

| measurement | without | with |
| --- | --- | --- |
| a handoff's pause, for a disk of 2 TiB whose one change record has 100,000 scattered blocks | 6 to 36 ms | 124 to 154 ms |
| the same, with a million blocks | | 173 to 411 ms |
| random writes of 4 KiB a second, while the owner exports a backup and each block must first be saved | 21,000 to 36,000 | 10,000 to 14,000 |

`backup begin` took 0.2 s for the million blocks. The longer pause was the main weakness of this design: the records were packed, sent and unpacked while the gate was closed. They are now
[sent ahead](records-ahead.md).

## Results

In the acceptance test, each of three incremental backups covers about 400 scattered blocks, across a move, a promotion and a power cut of both hosts. Each reads exactly the
blocks that were written.

The simulation passed the seeds from 28,000 to 100,000 after the fix below. Four runs of the torture rig made 660 faults, read 1,473 backups, and found no breach. Of those backups, 36 had
to mark every block. Which faults caused that was not looked into.

One history in about 30,000 found a real flaw. A standby kept its file of changes as it was after a power cut, without the mark which says that its last entry is durable. Later damage to
that entry passed for a torn write, and its blocks were forgotten. The file is now written anew whenever it is opened.

The simulation's first check was too strict. It demanded a mark for every acknowledged write, and failed at once. A write that a power cut takes from the staging log has never
reached the image, and leaves no mark.
