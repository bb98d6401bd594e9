# Faults that make torture find lost data by itself

Date: 2027-01-04. Status: in force.

## The problem

About 3,400 random faults had found nothing in commit 2cb3522, yet directed faults then found four ways in which it lost flushed
writes: a late "go", two owners after a restore, a rolled-back owner that did not wait for its standby, and a flush that did not
move the witnessed position. Torture paused only whole processes, destroyed storage only while nothing else was wrong, took
snapshots only of agents that were down, and never touched the registry's store. None of the four was within its reach.

## How a device is made to fail

| option | for | against |
| --- | --- | --- |
| an `LD_PRELOAD` shim | simple | misses rustix's raw system calls, and would miss io_uring |
| seccomp user notification | sees raw system calls | would miss io_uring; the page cache would not behave as after a real error |
| device-mapper's `flakey` and `delay` | made for this | not in every kernel, and not in the one that was at hand |
| **a FUSE file behind the loop device** | below the file system, so it reaches any kind of I/O; can be frozen for a snapshot | one more thread in every I/O |

Only the last was built. The server is about 190 lines and needs no library. Failing the whole device makes the file system shut itself down, so
a fault can also be confined to the blocks of chosen files, which are found with `FIEMAP`. Then a sync fails and the host carries on.

## What each fault excuses

The table is in [the rig's README](../lab/torture/README.md). For rollbacks there were two options. The checker could have worked out which
losses nobody witnessed, and excused those. Or the rig could make sure that there is always a witness, and the checker excuse none.
We chose the second, because a mistake in it shows as a false alarm, whereas a mistake in the first would hide a loss.

That happened once. A move brought a disk without a standby to the host between the choice of the host and its snapshot, and the run
reported a lost write that nobody could have witnessed. The rig now checks the owners again after the snapshot.

After the registry is lost with no backup, an owner may wait for a replica that has since been deleted, because an empty registry cannot
know that all hosts have reported. Two runs failed with `NoRecovery` on that, in about 60 such losses. The wait is intended, so the
rig now does what the runbook says: once every host is up, it runs `disk force-start`. The checker excuses nothing for that command.

## How soon each flaw is caught

Eight clusters ran commit 2cb3522 for about 34 cluster-minutes in all, with the default choice of faults and no crash points. The
machine had 32 cores and a load average above 100. Each failure was attributed by the faults that came just before it.

| flaw | times caught | cluster-minutes for each |
| --- | --- | --- |
| the late "go" | 10 | 3.4 |
| two owners after a restore | 5, in 18 restores and losses | 7 |
| a rolled-back owner that does not wait | 4 or more, in 16 rollbacks | 8.5 or fewer |
| a flush that is not witnessed | see below | about 8, by calculation |

That commit has both of the last two flaws, and they look alike when the controllers are killed. The run also came before the
correction above. So they were measured again, with rollbacks alone:

| binary | rollbacks | of which lost a write |
| --- | --- | --- |
| 2cb3522 | 13 | 11 |
| the mutant `flush-not-witnessed` | 15 | 4 |
| with both fixes | 28 | 0 |

The rounds are weighted 20 for storms, 9 for stalled handoffs, 5 for rollbacks and 6 for the registry. Storms make most of the
faults. The registry's share was raised from one round in ten when only 2 of 33 such rounds caught the flaw, and those rounds now wait
for the promotion of a standby that is in sync. On that busy machine the rate was 22 to 29 faults for each cluster-minute, of which a quarter
to a third were jumps of clocks. At that rate eight clusters would make 3,000 faults in 13 to 17 minutes.

## Wrong guesses

- **That stopping the right thread at the right time is all that the late "go" needs.** It was caught once in about 260 stalls.
  Preferring the stream's thread gave 0 of 95, stopping the three newest streams 0 of 40, and aiming at the guests' pause 0 of 49.
  A trace then showed paused handoffs ending after a second. The rig's own operator aborts a move with a chance of 2% at each poll,
  which was enough to end many stalled handoffs before any timeout. Once it left a struck move alone for 5 s, the count was 3 of 40.
- **That the first write of `state` after `move complete` is the closing of the gate.** A busy disk's is written every few tens of milliseconds.
- **That a file system works again when its device does.** On ext4 under Linux 7.3, blocks of a sparse file whose writes had failed gave read errors
  after they left the cache, with direct I/O too, until they were rewritten or the file system was mounted anew. It showed as moves
  that were stuck for good, and it happens without Tidewater: in 30 files of 30, and on XFS in none of 5. So on ext4 the fault ends with a reboot.
  An operator will meet the same thing. A move that takes its seed from such a file retried until it was given up; see [unreadable-blocks](unreadable-blocks.md).
- **That evicting the cache does not wait for the device.** It waited for minutes behind slow reads, on the thread that should have ended the fault.

## What is still left out

The checker lets an unanswered write land at any later time, so it would not notice a dead guest's writes landing over its successor's.
No round loses both the registry and a host's storage. Only agents' devices fail, and etcd's clock never jumps.

## An aborted move that a later move hid

Two runs (seeds 250366485 and 3574354676) reported `NoRecovery` after the registry was lost. We first suspected TLS and the latest changes to
failover, and both guesses were wrong. In each run the owner went down while a move was mirroring. The operator aborted that move and started another
to the same host, which deleted the first move's copy. The owner came back to an empty registry and waited for the deleted copy, as
[docs/registry.md](../docs/registry.md) says it must, because that copy could have won and passed the disk on. It raised its alert and named `disk force-start`.

The rig did not give that command, because it looked only at the latest move to the awaited host, which was still running. It now also accepts a
move to that host that was first seen aborted in the same round, if no move has completed since. Accepting any move that had ended would have been simpler, but
nearly every round has one for every host, so it would have hidden real waits. The change has a unit test; the two seeds were not run again.
