# Rollbacks that nobody announces

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

A review of [restores](restores.md) and [rollback](evidence-of-rollback.md) found several ways to lose flushed writes with no alert. Each was first
reproduced by a test in `restored_owners.rs`, `rollbacks.rs` or `reverted_devices.rs`.

## The store is copied back in place

The marker that this section chose has been removed. [registry-runs](registry-runs.md) replaces it.

`cp -a old/. store` keeps the database's inode and birth time, which were all that its identity rested on. If the copy already listed
the standby, and no host that was up had seen anything later, the former owner won epoch 2 a second time.

| option | why not |
| --- | --- |
| The change time of a file that is never rewritten, as agents use | It misses a copy of the database file alone, and a `chown` would count as a restore |
| A second file that holds the database's change time | A crash between the two writes looks like a restore |
| **An empty file, renamed after each commit to name the revision** | chosen; it costs one rename for each group of commits, and no sync |

An overlaid copy leaves the newer name in place. A tool that deletes it has to make the older file again, and the database remembers
which file it was. A crash can only leave the marker behind the database, so there are no false findings.

## The store goes back and leaves no trace

An etcd or file system snapshot takes the marker back too. So a starting owner now waits for a replica that could have taken the disk,
unless the leader has heard the owner at work in its present term. A pause of the leader does not end that term, because a paused
process still remembers the revision that it had reached.

The price is an operator's command when three things coincide: the owner restarts, the leader has changed since it stopped, and its
in-sync standby is gone for good. An owner that keeps running does not wait. Controllers share machines with agents, so one dead
machine can take the leader and a standby together, and a running guest must not freeze for that. An owner that was only cut off can
therefore still become a second owner, and `docs/registry.md` says so.

## A displaced owner that is not serving

When a copy with a higher epoch reported, the recorded owner was kept only if it was serving. Otherwise it expired a day later.

| option | why not |
| --- | --- |
| Keep every former owner that never heard of a successor | A false alert after each failover that precedes a restore |
| Compare its epoch with the winner's fence | A handoff from epoch 2 and a seizure of epoch 2 both leave the fence at 2 |
| Compare its epoch with the winner's first | It cannot tell two copies that won the same number |
| **Each replica notes the owners that it descends from** | chosen; one small file is rewritten on each replica at each epoch, outside the handoff |

A former owner that never heard of a successor is kept unless the present owner lists it, with its last epoch. The lists are empty in
copies that an older version made, and the record's word is then used.

## A winner that the rolled-back registry has written off

After `disk force-start`, the natural next step is `standby remove`, since that standby is dead. If it had in fact taken the disk over,
its agent obeyed the discard on its return and deleted the newest copy. An agent now spares a copy that has won an epoch which the
record does not account for, and its report makes the controller keep it. The agent must check for itself, because its orders can
arrive before its report has been judged.

A move's destination that returned with a higher epoch was not believed, as the forced owner was serving. That is right, since a host
could make the claim up. But the copy stayed listed, so its reports began one generation after another, four in the test,
and `copy_kept` never fired. It is now kept.

## A sync standby is put back

The witnessed position trails by a report, and by up to 120 s if the controllers restart. Within that time a standby that was put back
from a copy was promoted, and lacked flushed writes. Its files already showed that they had been replaced, but only owners looked.
Such a standby is now neither promoted without its owner nor used for a rebuild, until it has taken a stream. A standby whose device
is reverted to a snapshot still shows nothing, and only the witness can catch it, or [the former owner](reverted-standbys.md) when it returns.

## A flush under a sync standby

Until the next report, a device that was reverted to between a write and its flush looked like a power cut. The owner then sent its
older blocks over the standby's flushed ones.

| option | what it costs |
| --- | --- |
| Rebuild from the standby after every power cut with unsynced writes | Hashing the whole disk while guests wait: about half an hour at 2 TB |
| Fetch only the unsynced blocks from the standby at start | Nothing on the flush path, but a new exchange and a new recovery path. It is the better end state |
| **An empty batch after the image's sync, which the standby must receive before the flush is answered** | One more small sync on the owner for each flush that follows a write |

On a busy development machine, with both agents on one device, the median flush after a 4 KiB write took 0.87 to 1.01 ms before and
0.84 to 1.07 ms after, in three runs of 600. There the extra sync overlaps the standby's. A device with slow syncs was not measured.

The batch cannot overlap the image's sync, or a snapshot could hold its number without the data. The standby need not sync it, so a
revert of the owner together with a power cut of the standby is noticed only after the next report. The same holds for a flush that
ends during a handoff's pause, since no batch may be added then. Disks without a sync standby pay nothing.

The answer to a starting owner's question also left out points that the standby had not synced yet. It now includes them.

## A forced start of a copy that is serving

A registry that has gone back may name a former owner while the true one still serves. `disk force-start` then ends the write session. A
connection checked its session only when it looked for the owner, so the serving copy's guests went on until the next move, and were dropped
there, with no fault in sight. Torture reported that seven times as `GuestDisturbed`.

| option | verdict |
| --- | --- |
| Keep the session if the chosen copy is serving | A silent replica may have taken the disk over all the same, and its guests would then go on without their writes. |
| Let the connections that never left the chosen copy join the new session | Their export's name holds the old session, so the guest would fail at its next reconnection instead. |
| **Drop the connections when the owner begins the new session** | Chosen. The guests fail while the operator is watching, and a move disturbs nobody. |

## A wrong guess

The first test of a displaced owner waited for the higher epoch to be adopted while the former owner was down. That never happens when
only a host tells of the restore. Both orders now have a test.
