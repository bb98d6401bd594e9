# A sync standby gets writes before they are logged

Date: 2027-01-05. Status: in force, but [parallel-flush](parallel-flush.md) has replaced the list by the end of the standby's log, and changed what a flush waits for.

## The problem

No write may reach a replica before the owner has durably recorded its blocks. Otherwise the owner could lose the write in a power cut, and never know that
the replica differs. With a sync standby, a guest's write therefore waited for three things in a row: a sync of the intent log, the write to the image, and a
round trip to the standby. Only the last of them is needed for the promise that the standby has every acknowledged write.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Send a write once its intent is durable, without waiting for the image | It is safe as it stands, but every write still waits for a sync on the owner. |
| Send at once, and compare the standby by hash after the owner's power cut | Each reboot of an owner would read 2 TB on both hosts, and the disk would be unprotected meanwhile. |
| Send at once, and let the owner mark coarse regions ahead of time | A guest that writes at random soon marks the whole disk, as [tracking](tracking.md) found. |
| Send at once, and give the recovery point the position of the newest staged batch | After a power cut the owner would be behind its standby, and a roll call would take it for rolled back. |
| **Send at once, and let the standby list the blocks that the owner has not logged** | Chosen. The list costs no sync, because it is in the same record as the recovery point. |

## The rules

A write that is sent before its batch is in the image is an *early write*. Each rule has a patch named `early-*` in `lab/mutants`, which a test must catch.

1. **A recovery point never names a position that the owner has not logged.** It may hold later writes than its position says. So no sound owner is ever found to be
   behind its standby (`mirror/sender/planner/early.rs`).
2. **The standby lists the blocks of the writes beyond that position, for as long as it keeps the point.** The list is in the journal, and a segment is not retired while
   it holds any of it. If the journal has to go, the list moves to the file `early` (`volume/replica/tail.rs`).
3. **Every stream starts by sending the listed blocks again,** as a catch-up. That undoes the writes which the owner has lost. The owner first applies all its staged writes, so
   that the catch-up takes back none that it still has.
4. **Nothing older may follow an early write on the stream.** As soon as blocks are read from the image, or the mirror queue is dropped, the early writes count as not sent.
   There is then no recovery point until they have been sent again in the usual way (`volume/tracking/backlog/early.rs`).
5. **A standby that may have lost a recovery point stores that at once.** A lost early point need not lower its position, so nothing else would show the loss.

Writes are sent early only while guests wait for the standby, and not during a catch-up or a verification. A cutover follows only a point that has no early writes.
A flush still waits until the owner has logged its writes, and the standby has synced a point with that position.

While a guest waits for each round trip, the threads at both ends of the stream poll for up to 400 µs before they sleep (`mirror/pacing/awake.rs`).

## What it gained

These are requests a second with a sync standby, in one run each of `tidewater-bench serving` on an idle machine. The bare drive's figures are from the later run.

| pattern | before (6170c0b) | with early writes and polling | the bare drive |
| --- | --- | --- | --- |
| 4 KiB reads, depth 1 | 3,900 | 11,500 | 20,100 |
| 4 KiB writes, depth 1 | 1,600 | 7,000 | 20,000 |
| 4 KiB writes, depth 32 | 20,300 | 38,000 | 141,000 |
| 4 KiB writes, each flushed | 730 | 1,200 | 7,800 |

## What it costs

The standby's position lags its contents until the next recovery point, which takes up to 200 ms. If the owner's storage is rolled back by so little, the owner is no longer rebuilt
from the standby. It serves as after a power cut: the writes that it lacks were not flushed, and its guests are disconnected.
[docs/reboots.md](../docs/reboots.md#which-faults-are-covered) names the one case in which they are not.

## What a review found

The review read the code, and ran the simulation for longer than the tests do. It found no flaw in the first four rules. It found these around them, and all are fixed.

- **A standby forgot a failed sync when its agent was killed.** It stored the loss only when it next read its journal. A failover then served without acknowledged writes,
  and disconnected nobody. Seed 12765 of the failover's simulation showed it, and the tests run only 3,000 seeds. The fifth rule comes from this.
- **An owner whose files were overwritten in place admitted no loss,** because its page cache seemed to have survived. Before early writes, its standby's position had
  revealed any such loss. Files that were replaced now count as a lost cache.
- **A copy could close without an error although its image lacked flushed writes.** The commit log had them, and the image's sync had failed. After a promotion that image
  became the standby with no comparison. Seed 53359 of the early writes' simulation showed it, but early writes had no part in it.
- **Two of the seven mutants were not caught.** One test looked only at the end, by which time the write had been sent again. In the other, the standby refused
  the wrong point, and the simulation accepted any error as the end of a stream.
