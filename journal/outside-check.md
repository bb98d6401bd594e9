# A check from outside that is kept, and aims its faults

Date: 2027-01-05. Status: in force.

## The problem

[The first check from outside](first-outside-check.md) was not in the repository, so it could not be repeated, and its faults were mostly random.
Since then Tidewater has gained a new data path, prepared evacuations, returns, failovers, backups and common points. Torture covers those, but its authors
had read the code. Its check of `host wait --safe` also tested little, because its guests keep connecting to every host.

## Options

| choice | options | why |
| --- | --- | --- |
| the client | torture's own, libnbd's Python binding, or libnbd from Rust | Torture's client would share its mistakes. From Rust the check can use the rig's faults. libnbd is loaded at run time, so the workspace builds without it. |
| the faults | one random mix, or a drill for each group of claims | In a drill the operator knows what should happen, so it can demand that a promotion succeeds or that a host can be powered off. The checker then needs few excuses. |
| the checker | a model of each feature, or one rule for all reads | One rule: a sector must not be older than any write that was due. Live reads, points, backups and templates differ only in which writes are due. |

## What the mutants taught

The first drills passed at once, which showed little. Builds with flaws from `lab/mutants` showed where they were blind.

- A failover did not expose `no-guest-fence`. A drill that forces an attachment while the old guest's host hears no controller exposed it in every round.
- A guest's next flush on a new owner hides a missing sync, so guests now stop flushing during half of the faults. That did not expose `no-destination-sync`.
- Backups and copies were drills of their own at first, and gave 31 images in four minutes. They now run beside the other drills, and meet all their faults.

Each build had several flaws, and each drill ran for two to four minutes.

| flaws | claims that were reported broken |
| --- | --- |
| `no-commit-replay`, `no-intent-record` and `one-batch-replayed`, together | flushed writes, stale copies, standbys' points, lag, backups, bitmaps and templates |
| a build with `unsaved-owner-view` | backups, bitmaps and templates |
| a build with `no-guest-fence` | the fence, in all eight rounds |
| a build with `own-point-exported` and `write-merged-across-cut` | the common point, in two runs of six, and a backup of a VM in one |
| `no-destination-sync`, `no-wait-for-replicas`, `half-a-point`, `failover-hides-loss`, `point-committed-alone` | none that could be put down to them |

A few dozen rounds are therefore not enough for a flaw that needs a narrow window, or that a second defence hides. Each of those mutants names another test that is meant to catch it.

## Where the check itself was wrong

- It expected `disk detach` to succeed while its own unattached guests used the disk through that host. The manual says that this is refused. Those guests now leave first.
- It called `seeding` a breach after a promotion over a dead owner, in a drill that promotes only now and then. That owner's copy must be seeded. A first correction excused everything from a
  promotion to the next recovery, which a second reader found too wide. The excuse now covers only the former owner, and only until its first point. The drills of promotions and failovers,
  which had been exempt as a whole, are held to the same rule.
- That stricter rule then failed a run of `failovers`. One disk of a protected VM was shown as `seeding` for 50 ms during the failover, just before its own promotion.
  [The manual](../docs/protected-vms.md) says that a VM has no common point from its first disk's promotion on, so the rule was wrong. It now allows that, but only once a failover that goes on to succeed has promoted another of its disks.

## The first runs of the drills

Their last long run was on the code of 19f49f14, and every claim held. A short run afterwards, on a busy machine, broke `ClusterRecovers` once: an async standby whose guest outran its link did not finish
seeding within 30 s ([large-writes](large-writes.md)). At 7ecaf36 every claim held in one more run of each drill, with 552 faults.
Earlier runs had [one finding](#the-finding), in how a protected VM's standbys were reported, which has been fixed.

### Results

| | at 19f49f14 | on earlier commits of the same day, while the check was being written |
| --- | --- | --- |
| runs; rounds | 13; 185 | 111; 1,491 |
| faults | 961 | 7,177 |
| of those, power cuts; old or empty devices | 337; 41 | 2,727; 241 |
| writes acknowledged; refused | 1,043,201; 133,232 | 7,167,469; 987,407 |
| changes of owner | 219 | 1,611 |

The earlier runs found nothing else, apart from one mistake of the check's own. The tests below are those at 19f49f14. Those of the first three claims are reads.

| claim | name in the output | tests | result |
| --- | --- | --- | --- |
| Promise 1: the active copy has every flushed or FUA write, and a flush covers every connection. | `FlushedWriteSurvives` | 438,863 | held |
| Promises 1 and 3: only a power cut loses an acknowledged write, and never on a connection that goes on. | `AcknowledgedWriteIsVisible` | 438,863 | held |
| Every sector holds a write that was sent to it and not refused. Trimmed sectors read as zeroes. | `OnlyWrittenDataIsRead` | 438,863 | held |
| Promise 2: a host's own copy takes writes only while it is the owner. | `OnlyTheOwnerWrites` | 87,845 | held |
| Promise 2: epochs only rise, and each has one owner, whichever controller is asked. | `EpochsOnlyRise` | 29,272 | held |
| Promise 3: the copy that a move leaves behind is one instant of the disk. | `StaleCopyIsAPoint` | 8 | held |
| Promise 4: a held move waits, an aborted one leaves the disk on its source, a fault fails no move, and an ending never changes. | `MovesAreHonest` | 264 | held |
| A `follow/` guest gets an error only after a power cut, a promotion or its own agent's crash. | `GuestsOnlyPause` | 5,002 | held |
| Promise 5: a standby's export, and a disk recovered from it, is one instant of the disk. | `StandbyIsAPoint` | 2,118 | held |
| Promise 5: a protected disk has a recovery point, and is shown with one, through crashes, moves and evacuations. | `StandbyKeepsItsPoint` | 20,842 | held |
| Promise 5: a standby that is not shown as `seeding` has every write that is older than its reported lag. | `LagIsAnUpperBound` | 1,933 | held |
| Promise 5: the alert fires within 2 s of the lag passing 5 s. | `LagRaisesAnAlert` | 321 | held |
| A current sync standby can take over from a dead, paused or cut-off owner. | `SyncStandbyCanBePromoted` | 13 | held |
| A failover promotes all of a VM's disks or none, and lists them truthfully. | `FailoverTakesWholeVms` | 10 | held |
| A fenced guest has no further write acknowledged. | `FencedGuestCannotWrite` | 24 | held |
| A prepared evacuation hands nothing over. | `PreparationMovesNothing` | 18 | held |
| A host that is called safe has no disk, standby or guest that depends on it. | `SafeHostCanBePoweredOff` | 137 | held |
| A return brings back the disks and standbys that left. | `ReturnBringsDisksBack` | 42 | held |
| A backup of a disk or a VM is one instant, with every write flushed before it began. | `BackupIsAnInstant` | 209 | held |
| Its bitmap marks every block that was written since the earlier backup. | `BitmapMarksEveryChange` | 249 | held |
| A protected VM's standbys, and a VM recovered from them, are one instant of all its disks. | `VmPointIsCommon` | 84 | held |
| A disk made with `--from` is its template at one instant during the command. | `TemplateCopyIsAnInstant` | 77 | held |
| `disk verify` finds no difference at the end. | `CopiesAreEqual` | 21 | held |
| Within 30 s of the last fault, hosts are up, guests flush, and standbys are current. | `ClusterRecovers` | 317 | held |
| Commands exit 0, 1 or 3, and no daemon ends by itself. | `ProgramsBehave` | 1,532 | held |

### The finding

**A protected VM's standbys were shown as `seeding` although they had a common point.** Disks that are protected singly never showed it. There were three cases:

- When new standbys took the place of old ones, as after `vm protect --to`, an evacuation or a return. This needed no fault, and lasted about 0.3 s, or longer if their host failed just then.
- For about a second after the standbys' host had lost power and returned.
- For a moment after the controllers had restarted.

Such a standby gave the time for which it had been `seeding` as its lag. After one power cut of the site that was 5.1 s, while the standby had received nothing for 18 s, so
promise 5's report of the lag was wrong. The standbys themselves were sound. In every round in which the owner was failed just as the new standbys arrived, `vm recover` worked and gave one instant of the VM.

The controller was corrected in bfb146f6 and 19f49f14, and the checker was not changed. Most runs of the two VM drills had shown the flaw before that, and none of the six afterwards did.

## The trials can fail

On the build of 7da652d4, or on that of 50b9f8d2 soon after, they reported P3, P4, P8, P10, P15, P35, P54, P56, P58, P60, P71, P72, P81, P82, P84, P86, P87, P94, P95, P98, P100, P101, P102, P109, P119 and P120
as broken, each by a real defect. A wrapper that changed the binary's arguments, for example to give a viewer an operator's certificate, also made them report P77, P93, P96 and P97.
**Their other judgements have never been seen to fail,** and nor has the storm's test of a fence.

## Rollouts

Rollouts could have joined the storm. But its guests and operators use every host all the time, so none would ever be handed out, and changing that would change the storm's workload. They have the trial `fleet` instead.
Its guests all connect through one host that is not patched, so it does not show that a rollout waits for a guest. It has one controller and no etcd. Torture's mix of rollouts has both guests that leave and etcd.
Its patch is a power cut, because a host that is ready must be safe to power off.

To see that it can fail, it was run on 23378d75 with a wrapper that changed the binary's arguments.

| the wrapper | broke |
| --- | --- |
| added `--keep-standbys` | P153 |
| raised `--max-out`, and dropped `--max-down` and the canary | P154 |
| dropped `--return` | P159 |
| dropped `--thick` | P168 |
| ignored `vm set` | P169 |

Its other judgements have not been seen to fail. Four clusters now run at once instead of three, so that the whole check takes no longer than before.

## Slow machines

The trial `limping` has eight hosts, three of which run etcd and the controllers. One has a drive that can be slowed, and one a name whose first address is silent.
On a shared machine a stall of a second proves little. So a witness, a guest that no fault concerns, runs beside the others, and a stall is judged only if the witness waited under 0.15 s.
In the first run, the death of a standby's host stalled guests for 0.76 s, and the witness for 0.02 s. That evacuation is held, so no handoff meets a fault. `tidewater-bench faults` measures those.

| on the build of | it reported as broken |
| --- | --- |
| 14f354d1, which lacks these features | P174, P180, P182, P185 and P186 |
| 30f2db3c | P1, P7 and P190, when a standby's files came from a live backup (review 1210) |
| 3094f2b4 | P182, for a guest on a move's source (review 1200) |

Its first run also found [review 1220](bugs/review-1220-clock-removes-a-write-buffer.md), by chance. P114, P157, P158 and P160 got their first stories, which have not been seen to fail.

The trial itself was wrong twice. It ran `doctor` on the guest's host when only the large packets towards that host were dropped. `doctor` checks what it sends, so the trial now runs it on the sender,
and the runbook, which gave the same advice, names both hosts. And its stories slowed one drive so often that `drive_slow` lasted 169 s after the fault, as the runbook allows. The controllers now restart between stories, and the limit is 90 s instead of 180.

It found two breaches at 4a88cd79, [the first](bugs/review-1221-handoffs-that-asked-no-guest.md) and [the second](bugs/review-1222-a-standby-was-given-up-again-and-again.md) of which have since been fixed. Neither lost a write.

- **Review 1221 (P182).** A source knows its guests' hosts only from their sessions, and a restart empties those. It handed a disk over 38 ms after it served again, before the guest's host had reconnected, and the guest hung
  with `owner_unreachable`. That took a plain kill in one run of five. With the guest's host paused for 1.5 s it happened in both runs, and not with the pause alone. The story is `source_forgets_its_guest`.
- **Review 1222 (P180), seen once.** With a standby's drive at 6 requests a second, the owner claimed a new epoch six times in 19 s, and `standby_error` did not fire within 30 s.
  It was probably given up as silent each time, before it could count as limping, and then taken back. Two runs at 3 requests a second did not repeat it.

The list of promises was a table with a column for the drills' claims. That mapping is now in `lab/outside/run.py`, because no user needs it.

## OpenStack

P195 to P207 could have had a trial of their own, with a second cloud and a second guest. Instead the part `openstack` plays the scenarios of `lab/openstack`, and `run.py` says which promise each one tests.
So for these promises only the list is independent, and not the check. The part runs only when it is named, because it has about 50 scenarios and plays them one at a time.
No scenario tests P202, P203, or an evacuation without a sync standby (P198). The trial `security` tries OpenStack's three roles on every call, and needs no cloud for that.

The controller believes the bridge's last report for 60 s. So P202 and the manual were false for the first minute after the bridge had died. Both were weakened to say so, and the product is unchanged.

## The limits that the documents stated at 7da652d4

The list of promises used to end with these. They excuse nothing that can be fixed, and the documents themselves say which of them remain.

- **Rollbacks (P1, P7, P82; rollbacks.md).** Not covered: a rollback of writes that no other device holds; two machines rolled back before the first is settled; a machine restored with its memory; an image edited behind its agent; a host that the registry has forgotten, that no other host remembers and that is silent for 5 s; a flush in the last second; a ZFS rollback of unflushed writes; a file in place without extended attributes; an etcd member that returns old, votes and vanishes. `host waive`, `--waive-after` and `force-start` may lose flushed writes.
- **Storage (P1, P3, P53, P54; reliability.md).** A kill between a failed fsync and its record hides the failure. The staging log and the last commit record can be damaged. Images have no checksums. `verify` skips blocks in flight. A crash forgets blocks awaiting repair, and a restore forgets a difference. ext4 can keep failing reads after failed writes.
- **A restore (P8, P14, P19, P38, P68, P95; backup.md)** loses later standbys, moves, deletions, labels, caps, cordons, evacuations, revocations and positions. A lost record has no limits. A move may be forgotten, and one whose end no host had heard of can end differently. Epochs may look old until the roll call. A lost registry believes every host.
- **Waiting (P44, P46, P78, P79).** Handoffs, failovers, dropping a sync standby, a restarted agent and a migrated guest's first requests need a controller. A host that stays down is a fault that has not ended. A standby that has rebooted, or a cold start, blocks promotion. An operator is needed if a host stays down after a power failure, an owner reboots while its replica is dead, a successor loses its storage at a cold start, or the registry is lost. A hung device stalls its guest until a promotion. On ZFS and before Linux 6.8 an agent's restart counts as a reboot.
- **Standbys (P37 to P42, P47).** An async standby may never finish seeding if its guest outruns the link. A seeding standby has no point or lag. A frozen reader that pins too much is disconnected. One missing lag alert is unexplained. A common point lapses during the promotion of sync standbys, stands still while the disks are apart, and is given up on a full host.
- **Failover (P48 to P50).** A VM with over 40 disks is refused. Unattached clients cannot be fenced. A new leader counts silence from zero. A cut-off host's running guests are fenced.
- **Guests (P9, P56 to P62; guests.md).** Late writes can land through a TCP proxy, through plain exports on two hosts, or after a broken connection to another host's agent. Plain `follow/` hides a loss from a client that reconnects. QEMU 7.2 may never reconnect. `disk delete` cannot see some unattached guests. One report of plain writes to an attached disk is open.
- **Moves (P22 to P25, P30).** Moves may be delayed, throttled or refused. Figures may trail, fall back or be unknown. Copying does not limit its rate on a drive. Nothing checks that etcd's majority survives an evacuation.
- **Disks and backups (P63 to P72).** A fill fails after five instants, a minute without its template, or 5 s without its host. An import's locks end with its agent, and on a network file system a writer without locks may spoil its copy. A guest may get 0.1 s and one request ahead of a limit. NBD guests see growth only on reconnecting. A backup is given up past `--max-space`, on a full host, at a restart, promotion, evacuation or deletion; its bitmap may mark everything.
- **Full hosts (P73 to P75).** Evacuation needs the reserve, and a file system that does not copy on write. vhost-user guests get I/O errors. Only `--data` and `--drive` are watched.
- **Alerts (P40, P87, P88).** None fires without a leader. The event log starts again with each leader. Only hosts' and the leader's certificates are watched for expiry.
- **Security (P91 to P99).** `--insecure` turns it off. Unix sockets need no certificate. Proofs can be reused, and a guest's outlives its expiry. Expiry cuts no connection. etcd, guests and the command line learn of no revocation, and revoking by name compares clocks. A captured host or libvirt service has the powers listed in security.md. Out of scope: root on a host, encryption at rest, floods, fairness, reused names, side channels and tampered logs.
