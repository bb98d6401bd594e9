# An owner and its sync standby sync at once

Date: 2027-01-08. Status: in force.

## The problem

A commit with a sync standby waited for three syncs in a row: the owner's, the standby's, and that of an empty batch. Each request also changed thread
several times. [early-writes](early-writes.md) measured 0.15 of the bare drive.

The syncs were in series for a reason. A roll call takes an owner that is behind its replica for rolled back. If the standby stored the flush's position
while the owner was still syncing, a plain power cut would look like a rollback.

## The options

| option | verdict |
| --- | --- |
| The standby stores the flush's position at once, and a roll call forgives a lead of one flush | It also forgives a rollback by one flush. A lead of several is possible too, and every rule that compares positions would change. |
| The standby stores it at once, and an owner that is behind is rebuilt | Every power cut under load would copy the disk, and need an operator if the standby had rebooted too. |
| The standby stores only the writes, and the owner always takes them over | A waiver, or a failover to a replacement, then loses a flush that a running standby could have reported. |
| **The standby syncs the writes at once, and then *hears* the position** | Chosen. The word travels while the standby syncs, so one sync and one round trip are in series. No rule of the roll call changes. |

The position that was heard is stored with the next record, or within 200 ms. So only a standby that restarts in that time forgets it. Its *tail*, the writes
beyond its stored position, is then *doubtful*. `ownership/tail.rs` has the three rules for that case, and the roll call's model fails without any one of them.

## What the model found

The first guess was that the owner only has to take the tail over. Random walks showed these as well.

- An owner and a registry that go back to before the standby was enrolled do not know whom to ask. So the first flush after a change of standbys waits for a stored position.
- An operator may waive the standby, or remove it just after the roll call. The owner asks removed standbys too, and one that it has missed is kept.
- A copy that is rebuilt from a restarted standby gets the data but no tail, so it must get the tail's position.
- A cutover and a fence must store the position that was heard.

Taking a tail over on the strength of the mark *in sync* would have been wrong: a standby that was itself rolled back would overwrite newer data. The tail must reach beyond the owner.

A search of all paths with two writes and one fault beside the rollback did not end within 8 GiB. The tests search without that fault, and leave the rest to random walks.

## The empty batch

A record with its data proves itself, so a commit needs no batch after it. Bulk is logged without its data, and a flush that covers any still adds one.

## The standby's log

It has the owner's frames, but not the owner's ring, which could not hold a catch-up or a pinned cut. The wire still carries `Blocks`. The standby joins several
frames in one record, so the owner's record would have to be taken apart again, and its checksums take only 0.2 µs a block.

A frame adds three blocks. A catch-up on a slow link arrives in pieces of 16 KiB, so those share records too, or it would take 75% more room.

## The guest's own thread

A socket of tokio's belongs to one runtime, and no other thread can read before that one has been woken. `transport/shared.rs` wakes only its last reader.
The standby's thread blocks on its drive. An asynchronous write was considered, but a reader that needs the log's lock on the same thread would deadlock with it.

## What each change gains

These are single runs of `tidewater-bench serving --tls --guests vhost --scale 0.25` on an idle virtual machine with 32 cores and drives in memory. Runs of one build differ by about 10%.

| change | pattern | without it | with it | kept |
| --- | --- | --- | --- | --- |
| A flush is started before the guest asks, after 8 commits in a row | commits | 1,670 | 2,370 | yes |
| The guest's thread drives the stream, apart from that | commits | 1,470 | 1,670 | yes |
| The same | writes at depth 32 | 31,200 | 35,300 | yes |
| That thread polls for 600 µs and not 150, and the standby polls for its drive | commits, as a share of the bare drive | 0.22 | 0.28 | yes |
| The standby polls for the next frame for 1.2 ms and not 0.4 | commits | 2,370 | 2,370 | no |
| Requests are sent 6, 11 or 16 at a time, so that both hosts work at once | writes at depth 32 | 37,300 | 30,700, 32,400, 35,300 | no |
| Segments have 16 MiB and not 4 | 1 MiB writes | 650 | 920 | yes |
| They have 32 MiB, and are synced half as often | 1 MiB writes | 650 | 730 | no |

The first version was hardly faster for running to completion, because its waits were just too long for any thread to poll.

## The result

The same command ran fe35e1ed and 1624c672 alternately, three times each, for 2 s a pattern. The later commit also has the owner's new log. These are requests a second.

| pattern | before | after | share | target |
| --- | --- | --- | --- | --- |
| commits | 935, 1,151, 949 | 2,196, 2,521, 2,316 | 0.27 to 0.34 of the bare drive | 0.6 |
| commits with a flush of 1 ms | 224, 247, 240 | 451, 424, 399 | 0.80 to 0.93 | 0.8 |
| writes at depth 32 | 22,500, 24,000, 21,700 | 38,300, 43,800, 45,500 | 0.27 to 0.32 | 0.55 |
| 1 MiB writes | 707, 763, 724 | 1,011, 952, 846 | 0.28 to 0.34 of a link of 25 Gb/s | 0.9 |
| commits during a move | not measured | 1,282, 1,318, 1,174 | 0.51 to 0.58 of the rate without one | 0.8 |
| writes at depth 32 during a move | not measured | 25,800, 29,900, 26,000 | 0.57 to 0.68 | 0.8 |

Only the second meets its target, and it is flattered, because the bare file took about 1.5 flushes for each commit.
Folding in larger steps, the shared packet for a sync's and a position's replies, and the overlap of large writes were not measured by themselves. Together they gain no more than the noise.

What remains to be tried: the standby has one batch at a time with its drive and writes bulk twice, and the guest's thread spends about 0.4 ms on each MiB before any lane sees it.

## The limit

On that machine a bare write and a bare flush take 60 µs each, and a read with a sync standby takes 126 µs, which bounds the round trip. A commit needs the standby's write and two round trips, of
which the second hides the sync. If a round trip takes 80 to 100 µs, that allows about half of the bare drive's rate.

The second round trip could go if a flush needed no sign of life of its own. That was not built: a client with two connections could then flush through an owner that has been replaced.

## What it costs

- After a power cut, an owner must reach its sync standby as well as a controller. An alert says so, and how to end the wait.
- If both hosts crash during a flush and the operator then waives or removes the standby, it is kept, although nobody was promised its last write.
- A standby of version 9 gets each write only once the owner has applied it, and an owner of version 9 has each write synced.
