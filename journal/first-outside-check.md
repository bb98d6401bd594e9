# The first check from outside

Date: 2027-01-04. Status: replaced by [a check that is kept in the repository](outside-check.md).

This check was written from the five promises, the interface, the README and the operators' documents, without reading the code or its tests.
It records what clients send and get back while machines fail under load, and holds that record against each claim.
It was last repeated at 8a026bc: six seeds, once each, with the harness unchanged. It says nothing of later commits.

**All six runs kept the five promises.** No flushed write was lost from an active copy, no second copy took a write, no switchover differed,
and no standby was torn, at 8a026bc or before. One run passed everything. The other five failed on lesser claims, with 12 breaches and none new:
11 are guests' connections dropped in documented cases (findings 2 and 3), and one is most likely a false alarm.

Findings 1 and 11 did not recur, here or at 6c56a3c. `bytes_sent` never fell (1), through 125 changes of leader, which is good evidence of its fix.
No lag was found understated (11), but only seven standbys lost data to a rollback, which is little.
The worst earlier finding, a disk left with no active copy by a restore (5), did not recur, but it was rare.

## Method

Each run has six agents in three racks, three controllers and three members of etcd, all under TLS. Each is a network namespace on one
8-core machine, and those that keep state have an ext4 of their own. All agents have `--uplink`, or half, or none.

- **Guests** use libnbd. Three disks of 256 to 512 MiB have four connections each, through any agents, and five of 32 MiB have two. They send reads,
  writes, trims, zeroes, FUA and flushes, of 512 bytes to 1 MiB. Every byte of a sector follows from the write that made it.
  Other clients keep trying every host's own copy, read standbys whole, and reconnect to the export that `disk attach` printed.
- **Operators**, all at once, start plain, held, limited and aborted moves, race `abort` with `complete`, promote sync and async standbys,
  and evacuate hosts and racks. Moves, disks, hosts and alerts are polled through each controller.
- **Faults** overlap for 30 s at a time, and some are aimed within 60 ms of a handoff. A power cut silences the link, lets some dirty pages
  reach the disk, and drops the rest. Clients are never cut off, so they reach both sides of a partition. A run lasts about seven minutes. It ends with the
  registry lost and restored from a backup that is 20 s old or more, then a power cut of everything, then a read of every disk.
- **The checker is checked.** After each run, six breaches are planted in its record, one at a time: a lost flushed write, a second writer, a torn
  point, an understated lag, a sector that differs at a switchover, and a falling `bytes_sent`. It found all 324.

| | 48 runs at 0b13b79, 208bde8, 75dc9bd, 5cbb8aa, 544f3c6, c16ad92, 0c8dadc and 6c56a3c | 6 runs at 8a026bc |
| --- | --- | --- |
| requests; GiB written | 60.2 M; 888 | 7.4 M; 108 |
| changes of owner | 19,398 | 2,127 |
| moves completed; aborted | 14,877; 3,399 | 1,571; 436 |
| promotions; evacuations | 2,404; 711 | 276; 87 |
| kills; pauses | 1,049; 983 | 125; 114 |
| partitions both ways; one way | 874; 614 | 109; 75 |
| power cuts; of the whole site | 948; 48 | 124; 6 |
| agents emptied; rolled back | 86; 73 | 11; 9 |
| registries restored | 48 | 6 |

Before these came a trial at 2ad506b and six runs at 6e841a3 (7.2 M requests), with no restore. They kept the five promises, as did 45 of those 48.
The other three are findings 5 and 11.

## Claims

| | claim | at 8a026bc | in the 48 runs before |
| --- | --- | --- | --- |
| 1 | A flushed or FUA write survives, in whichever copy is active. A flush covers every connection. | Held: 3.7 M writes, 1.9 M reads | Held |
| 2 | Only a power cut loses an acknowledged write, and no connection that outlives the cut sees the loss. | Held. The cuts did bite: 3,426 reads on new connections lacked such a write | Held |
| 3 | Any multiple of 512 bytes works, and trimmed ranges read as zeroes on every copy. | Held: 185,000 trims and zeroes | Held |
| 4 | At most one copy takes writes, a stale one never again, and no former owner serves a read. | Held: 307,000 answers from hosts' own copies | Held |
| 5 | A write that a non-owner refuses never lands. | Held: 1.3 M refusals | Held |
| 6 | Epochs only rise, each has one owner, and only a move or a promotion changes it, whichever controller is asked. | Held | Failed once: finding 5 |
| 7 | A completed move is byte-identical, and has every write acknowledged before it. | Held: 1,089 pairs of images, 109 GiB. 317 were equal throughout; the rest differed only where the guest had written since | Held |
| 8 | An aborted move leaves the source as sole writer. `abort`, `--hold` and `--wait` mean what they say. Final states are final. | Held: 179,000 samples, 905 held moves | Held |
| 9 | A fault delays a move, and does not fail it. | Held: none failed | Held. Restores ended some as failed, as documented |
| 10 | `bytes_sent` counts across restarts, and so never falls. | Held, also for 187 moves that spanned a change of leader | Failed: finding 1 |
| 11 | `--limit` caps a move's bytes, as `bytes_sent` reports them. | Held: 519 moves | Held |
| 12 | A standby equals an earlier point of the disk, frozen for each reader. So does a disk recovered from it. | Held: 4,144 whole points, 16 of them recovered disks | Held |
| 13 | Lag is an upper bound on what the standby lacks. | Held: 4,099 points, each against the lag reported just before | Failed twice: finding 11 |
| 14 | The alert fires within 2 s of lag passing 5 s. | Held for the lag as reported: 4,741 lists of alerts | Held |
| 15 | A current sync standby can be promoted over a dead, paused or cut-off owner. | Held in all 30 drills, within 4.2 s | 233 of 234: finding 4 |
| 16 | An emptied or rolled-back owner is unavailable, never older or empty. It is rebuilt from a current sync standby. | Held: 42 owners; all 8 with such a standby, undisturbed, came back. One false alarm, below | Held. Four false alarms |
| 17 | A `follow/` guest sees no error and no reconnection across a handoff or a crash of the owner's agent. | Held, except as in findings 2 and 3 | Likewise, and finding 8 |
| 18 | The export from `disk attach` outlasts moves and restarts, and never hides a lost write. | Held: 9,742 reconnections | It hid none, but restores ended it: finding 8 |
| 19 | `evacuate --wait` exits 0 once every disk and standby has left. | Held: 87 evacuations | Held, but see finding 9 |
| 20 | Within 30 s of the last fault, hosts are up, guests write, and moves and standbys advance. | Held in 48 recoveries. Hosts took at most 5.4 s, and standbys 17.6 s. Guests took up to 18 s, which includes their own 20 s timeout on a dead connection | Held, except after a restore |
| 21 | After a restore, guests carry on, the hosts correct the backup, and standbys are seeded again. | Held in 6 restores | Failed: findings 5 to 8 and 10 |
| 22 | A certificate opens only what its role allows, in NBD, the API and etcd. | Held: 15 simple tries in each run | Held |
| 23 | Commands exit 0, 1 or 3 with JSON, and no daemon ends or panics by itself. | Held: 133,000 commands | Held |

## Findings

Their state is as of 8a026bc. None lost data.

1. **`bytes_sent` fell when the leading controller changed,** at times to 0 or for good: 54 moves, some at every commit up to 0c8dadc. *Not seen at 6c56a3c or 8a026bc.* At 8a026bc the leader changed 60 times
   and 187 moves spanned a change, 27 of them just after a crash of their source. At 6c56a3c those figures were 65, 204 and 41. At 0c8dadc they were 64, 212 and 41, and seven fell.
   *The [guide](../docs/guide.md) still allows a fall when all three hosts that keep the count are out of reach, which the interface does not. No fault was aimed at that.*
2. **A `follow/` connection opened after a power cut, before the owner serves again, is dropped,** though it has had no answer. Seven at 8a026bc. *Documented in [guests.md](../docs/guests.md).*
3. **A promotion over an owner that was only killed, paused or cut off drops its guests.** Four connections at 8a026bc. *Documented in guests.md.*
4. **The second of two overlapping promotions exited 1 and advised `disk recover`,** though the disk had been promoted. *Not seen since fa0bab5, which addresses it; it was rare.*
5. **A restore during a handoff left a disk with no active copy, and no alert.** The destination was paused as its commit went through, the source went stale, and the registry was lost.
   The restore retired the destination's copy, and the record went from epoch 47 back to 46. *Not seen from 5cbb8aa on, where [backup.md](../docs/registry.md) covers the case and
   `copy_stale` is meant to name such a disk. It came once in 18 restores, so 36 more do not show that it is fixed.*
6. **After a restore, a standby stayed `seeding`,** with "the copy can't take a stream now": 7 disks, in 6 of 18 restores. *Not seen in the 36 since.*
7. **Disks deleted before the backup came back after a restore,** from a host that had been rolled back: 30 disks, none of which served. *Not seen from 5cbb8aa on.*
8. **Just after a restore, a healthy disk's guests are dropped** as if writes had been lost, the attached export included. At 208bde8 this happened once with an owner that had only been paused:
   *not seen since, but rare.* Since then it has happened only to disks whose owners' agents restarted while they could reach no controller: two at 5cbb8aa, one at 544f3c6, two at 6c56a3c, and none at 8a026bc.
   *backup.md documents that case, and guests.md refers to it.*
9. **`move start --to` accepts a host that an evacuation has emptied and cordoned.** *As meant, and documented in the [runbook](../docs/runbook.md).*
10. **`copy_stale` named a healthy disk while a restored registry was still frozen,** and advised making a new, older disk. At 5cbb8aa it fired for two disks, for 0.5 s at most.
    The checker does not test for it. *544f3c6 makes the alert wait 5 s after a restore, and no controller logged it there or since. But it had come in only one restore of six,
    and each of these thawed within 2 s, so a host that takes longer than 5 s to report was not tried.*
11. **A rolled-back standby was reported with the lag it had before,** which breaks promise 5. At c16ad92, with the owner down, the lag was given as 11.5 s while a flushed write 24.6 s old was missing.
    At 0c8dadc, with the owner up, the alert fired and then resolved too early, and the lag was given as 5.9 s while one 34 s old was missing. Both points were whole, and the owner had every write.
    *Not seen at 6c56a3c or 8a026bc,* where rollbacks took data from four and three standbys, one each time with its owner down. Within 0.4 s of the host's return, five were shown as `seeding`,
    and two raised the alert with the age of their old point. *That is right, but they are few: at the two commits before, the checker caught this in 2 of 12 such standbys.*
12. **A standby that seems to have had no point yet was shown as `behind`, not `seeding`,** for 10 s while its host was down and the disk moved. Its lag was the disk's whole age, and the alert was firing,
    so no claim failed. *Seen once, in the logs at 8a026bc. The checker does not test for it.*

## The checker's limits

It was corrected after the trial and after the runs at 6e841a3 and 0b13b79, and has not changed since. The corrections stopped it from blaming the system for disks
that the check itself had deleted or just made, named findings 2, 3, 4 and 7 (which still fail a run), made it follow a move across a restore, and
moved the planted second writer, which had once gone unseen, to where the host was plainly not the owner. The records from 0b13b79 were judged again, not rerun.
A separate review found its comparisons of reads, points and images unchanged by these corrections, and noted the first four of these limits:

- `disk verify` with `equal: false` counts only if its exit code is non-zero.
- From a registry's loss to its thaw, samples of the registry are dropped, and the checks of lag bounds and changes of owner are waived. Guests' requests are checked throughout.
- A second writer within a polling gap of a handoff, or up to 60 s after a promotion of unknown outcome, can go unseen unless a write is lost.
- The harness is not in the repository.
- It waives the lag bound until 2 s after a standby's host is emptied or rolled back, and reads standbys only now and then. So finding 11 can recur unseen.
- It takes a disk for unavailable if the guest is silent for 10 s and the owner is the host last destroyed. Five times, once at 8a026bc, it then flagged that no alert had fired. All five disks had moved to
  that host after its loss, and were shown as serving. Their guests were most likely waiting on connections to hosts that had lost power, but that is inferred from the logs.
  Those guests' recovery was not timed.
- It judges an evacuation that ends just as the registry is lost by the restored registry's list: one false alarm, at 75dc9bd.
- It tells findings 2, 3 and 8 apart by timing. The counts above follow the logs.
- It excuses an attached export that ends within 30 s of a power cut on a host with a copy of its disk. So those in finding 8 at 544f3c6 and 6c56a3c were seen only in the logs.

## Not shown

- Separate machines, real power cuts, drives that tear or lie, XFS, tmpfs, full disks, skewed clocks, or slow and lossy links. One kernel ran everything.
- Virtual machines, vhost-user-blk, `evacuate --exec`, import, resize, rack caps, upgrades, revocation, renewal, hostile input, and any figure of speed.
- Disks above 512 MiB, more than six hosts, faults longer than about 12 s, `--give-up`, faults during a restore, and a restore with no backup.
- A rollback that nobody witnessed, which the README disclaims. Each here undid at least 30 s.
- Bytes on the wire. Claims 10 and 11 rest on the reported figure, which trails by about a second. So it is not shown that `bytes_sent` counts everything,
  that a move resumes after a crash without starting over, or that a trip back sends only changes.
- That copying yields to guests on a busy disk, the choice of congestion control, `is_unheard`, and kernels before 6.8. The devices lacked `stable_writes`; no sector tore, but that is very rare.
- 157 switchovers (8 at 8a026bc) were not compared, because a host lost power during the comparison.
- A seed fixes the random draws but not the timing, so a rare finding that does not recur is not thereby fixed.
