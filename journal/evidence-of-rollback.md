# Noticing an owner that was rolled back

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

## The problem

An owner whose directory goes back in time cannot tell that from the directory. Three gaps let it serve old data and then overwrite
the only newer copy. Directed faults found them, and each now has a test that fails on commit 2cb3522.

1. A starting owner asked its replicas how far they had got, but gave up after 1 s. If the controllers had restarted too, nobody
   else knew, since witnessed positions reach the registry only every 120 s.
2. A replica that was ahead was noticed only by the owner, and only if the owner still had its record of that replica. A directory
   from before the standby was added has none. Once the owner had claimed a new epoch, its position was the higher one anyway.
3. A flush did not move the position. A snapshot of the block device, taken between a write and its flush, holds the write's
   sequence number without its data. It could not be told from the device after the flush.

## The replica refuses

| option | what it costs, or misses |
| --- | --- |
| Compare positions | It misses every owner that has won an epoch since, which is every owner that serves. |
| The start of every epoch, as in Kafka's leader-epoch history | A new owner must store an entry before it serves, which adds a sync to each handoff's pause. A standby that takes over would also be accused by a second replica that had received a write which was never acknowledged. |
| Random generation identifiers, as in DRBD | It survives epoch numbers being used twice. But every copy that starts from another's bytes must inherit the identifiers, and one that is forgotten accuses a sound owner. |
| A note for each replica, cleared once it has answered | The note must be cleared durably before the first frame, and must travel in a handoff, where it can be out of date. |
| **The epochs that began with a restart** | One small write when an owner starts, and none in a handoff. Entries never need clearing, and a replica needs nothing but its own position. |

The last was built, in `ownership/src/history.rs`. An entry says "I found my copy at this position, and went on in that epoch". The owner
presents the list when it calls, and a replica whose position lies inside such a gap refuses the stream. Otherwise the replica stores
the list, so it is already there when that replica becomes the owner. The list has at most 120 entries, to fit one block.

A power loss needs no special case. A batch's number is durable in the intent log before the batch is sent, so an owner that has lost
unflushed data still restarts at or above every replica, and resends those blocks.

What follows a refusal depends on who decided that the owner should serve. If nobody was asked, the owner is quarantined and the
replica stays as it is, so that the disk is unavailable rather than silently older. If an operator forced the start, the owner goes on,
the replica becomes a kept copy, and a new replica is seeded.

Epoch numbers are used twice if the registry goes back together with the owner. A replica that is in a later epoch than both the owner
and the record therefore says that it is ahead. It used to say only that it was fenced, and the owner claimed epochs until it was past.

## When the owner waits

Always waiting would turn every dead standby into an outage at the next restart. Never waiting serves old data. So the owner weighs
two kinds of evidence, in `ownership/src/startup.rs`. The table gives what it does about a replica that does not answer.

| the owner's files | a controller watched it stop | a sync standby that was current | any other standby, or a move's destination |
| --- | --- | --- | --- |
| untouched: only the agent's process ended | either way | serves within 1 s | serves within 1 s |
| remounted: a reboot, a power cut, or a device reverted to a snapshot | yes | serves after 10 s | serves after 1 s |
| remounted | no | **waits** | **waits** |
| replaced: copied, or overwritten from outside | either way | **waits** | **waits** |

[A later decision](silent-rollbacks.md) adds a wait for the case that the registry went back, and protects a flush at once if there is a
sync standby.

**Untouched** is a proof. The copy stores the boot, the mount, its inodes and the change time of a file that it never rewrites.
Copying a directory over the same inodes changes that time. A tool that skips equal files, as `rsync --inplace` does, leaves the state
file's change time different from its modification time. The fingerprint is renewed only when the copy wins an epoch or takes a
stream, so restarting twice clears nothing. ZFS can roll back a mounted file system, and Linux before 6.8 does not number mounts
uniquely, so in both cases the files count as remounted at best. Neither ZFS nor Btrfs was tested.

**A controller watched it stop** if the leader heard the copy at work, and has listened without a gap since. Its witnessed position is then
at most one report old. This is evidence and not proof, because a controller cannot tell a dead owner from one that is cut off
from it and still writing.

That makes the second row the hard one. Waiting there would be safer for a sync standby. But the row also describes every ordinary
power cut of an owner whose standby has just died, and an owner must carry on when its standby goes away. To go wrong, the row needs a
device reverted to within the last report, or reverted while cut off from the controllers, and the standby silent as well. Even then the
standby refuses the owner on its return, and nothing is overwritten. So the owner serves, after 10 s that let a standby come back
from the same power cut. In the rows that wait, a rollback of any length would be invisible, or the files themselves point to one.

A move is not given up while its source waits for the destination, or the wait would end by a clock.

## What is still not noticed

- A rollback that undoes only the time since the last report, if no replica is ahead. That includes a flush in that time, unless
  there is a sync standby.
- A rollback of a disk with no replica, if the controllers lost their memory with it. Replaced files are logged, but served: otherwise
  moving every data directory during a planned shutdown would leave every disk waiting for an operator.
- A move's destination that stays away until its move has failed, while the owner is down or serving, is abandoned without having been compared.
- A reverted device whose intent log is also damaged. Such a copy jumps ahead in sequence, as it always did, so as not to be
  accused. Files that were replaced no longer get that jump.

## Wrong guesses

- One empty batch after a flush seemed enough. The simulation's new history, which reverts the owner's device to a random moment,
  failed at seed 148. A write that was refused for lack of space had still reached the stage, and recovery from the snapshot gave it the very
  number of the empty batch. The position now rises by two. Seeds 0 to 99,999 then passed.
- The first test of a reverted device passed on the old code, because it took its snapshot before the write's position was stored.
- The check at first began again at every change of the record. After a restore, `disk force-start` changes the record itself, so in
  one run its order found no wait to end. Only a change of the epoch or of the copies' parts now interrupts the check.
- The fingerprint was first read through a method with a default. A wrapper around the directory did not pass it on, and so no
  copy would ever have counted as untouched. The method no longer has a default.
