# Torture runs on many machines for a few minutes, and every report is explained

Date: 2027-01-05. Status: in force.

## The problem

One cluster makes about 25 faults a minute, and the bugs that remain need two or three of them to coincide. On one machine, a run of
3,000 faults takes a quarter of an hour and all of its cores. So independent clusters were run on 12 to 20 machines at once, which gives
about 5,000 faults in four minutes. Each machine ran this, a third of them with `--tls` and half with `--crash-at` and every crash point:

    torture run --binary tidewater --clusters 3 --under /dev/shm --duration 240

## Every run that was made

| commit | faults | reports | cause |
| --- | --- | --- | --- |
| f0e5f51 | 3,555 | `HiddenLoss` | the product: [unrecorded-loss](unrecorded-loss.md) |
| | | `Diverged` and others, then `NoRecovery` | the product, then the rig: [overtaken-owners](overtaken-owners.md) |
| 959f5f1 | 5,296 | none | |
| 477aab9 | 4,780 | `StaleCopyRead` | the checker: an evacuation had sent the standby there, and a restore forgot that before any listing showed it |
| 68fdaba | 6,911 | `Diverged` | the checker: [late-loss-after-failed-sync](late-loss-after-failed-sync.md) |
| | | `NoRecovery`, twice | the rig did not overrule a documented wait: [torture-faults](torture-faults.md) |
| | | `OwnerChanged` | the checker: [narrower-excuses](narrower-excuses.md) |
| fe26090 | 5,127 | none | |

The last two runs had the same product code. Each change to the checker was reviewed by someone who had not written it. The review agreed
with every diagnosis, but found that two of them are departures from the specification, and that two of the new rules could be
stricter. The promises now allow both departures, and both rules have been made stricter: see [narrower-excuses](narrower-excuses.md).

The clean run at 959f5f1 proved less than it seemed to. Shorter runs of only registry losses, and a check from outside with aimed
faults, found further bugs in that same code within half an hour: see [seeding-in-doubt](seeding-in-doubt.md),
[forced-starts-and-claims](forced-starts-and-claims.md), [reverted-standbys](reverted-standbys.md) and [newer-destinations](newer-destinations.md).
Only one fault in fifty is the loss of a registry, so a long run of the default mix tries few of them.

## The runs after roll calls

These ran `scripts/torture` with both mixes on 16 machines. Between 35% and 45% of the faults are jumps of a clock. No run lost a flushed write.

| commit | faults | reports | cause |
| --- | --- | --- | --- |
| before 40d5bbc | 6,775 | 22 histories | the product: fences after `--force`, guests dropped late after a forced start, and the endings of moves; the rig: three outcomes that the design calls for |
| cf1fc20 | 6,682 | three | the product once; twice the checker, since a roll call may have to forget a move |
| e2c7d9f | 6,816 | three | the product twice: a refusal after the registry went back, and an unavailable disk with no alert; the checker once, since an unreadable block counts as different |
| 8c907e8, with direct I/O | about 3,300 | two runs hung | the rig: the kernel never reports a stop while an ending thread waits for its io_uring's workers |
| d0f094c, with lanes forced open | 3,743 | `NoRecovery` | the same missing alert, whose fix this build lacked |
| 6170c0b | about 7,000 | three runs hung | the rig: the first fix looked for a flag that the kernel sets later |
| | | `Surprise`, `GuestStalled` | the rig: it left an etcd member whose log contradicted the others', so that losing one more ended the majority |
| 659b433 | 6,724 | `PromotionRefused` | the checker: a verification had met failing reads, and a standby that may differ is not promoted |
| 98496b4 | 6,744 | `Epoch` and others, twice | the product: a rebuilt record with no former owner left showed an invented owner for epoch 1. It served nothing |
| | | `NoRecovery` | the rig did not overrule a documented wait, because the lost replica's move had since been aborted |
| 537ec0c | 6,684 | `Surprise` | etcd itself crashed, on a nil logger in `sendReadIndex` |
| b05aeda, with the same product and a stricter excuse for waits | 6,731 | none | |

Torture's disks are too small to open [lanes](lanes.md). For the run that forced them open, the thresholds in `sender/driver/lanes.rs` were
lowered to payloads of 512 bytes, 8 KiB in 50 ms, and closing after 300 ms. Each machine then had about 40 threads for lanes at a time.

## The runs with VMs, backups and failovers

Two rounds at 19f49f1 made 14,504 faults over the four mixes. One cluster reported `StaleCopyRead`. The logs showed that the host had been the disk's standby for 0.2 s, between two views.
It had handed the disk to a standby's replacement, and the checker knew only of handoffs to the standby that `disk show` names. It now allows a handoff to any copy that is listed as a standby (cd9ae83),
and the saved history passes. The reviewer of that change noted a gap that was there before: once a replaced standby is no longer listed, the checker sets no limit on how long it may serve frozen reads.

### Two reports that were traced later

A shorter round at 7ecaf36 made 2,891 faults, and had two reports. Neither has been explained, and the checker has not been changed for them.

- **`PlainWriteWhileAttached`,** in the mix of rollbacks with seed 705202204, TLS and an embedded registry. Plain `follow/` exports accepted writes to a disk that the checker held to be attached, from 29.3 s on.
  The standby's host had lost power from 15.6 to 24.6 s, and the registry had been restored from an early backup at 28.1 s. The restored registry then made these changes to the disk. The last four came within 0.8 s.

  | revision | change |
  | --- | --- |
  | 11, 13 | A roll call leaves the disk on its owner, which claims epoch 7. |
  | 20 | The disk is attached exclusively to birch, where it had been attached before the restore. |
  | 31 | A move to birch commits. |
  | 42, 52 | An evacuation hands the disk to its standby on cedar. |
  | 53 | The disk is attached to cedar with `--migrating`. The first plain write is acknowledged at about this time. |

  The first suspect is how a restored record and the copies merge their attachments. If that is the cause, a second guest could write a disk after a restore of the registry.
- **`AlertMissing`,** in the mix of failovers with seed 3828322128. An async standby's lag was shown as 5.4 s at 30.6 s, and no alert had been seen by 33.3 s.

The first was [a real defect](bugs/ownership-5-attachment-number-is-issued-twice.md). The second was probably [a flaw of the checker](bugs/ownership-22-alert-check-spans-a-gap.md), or else
[an alert that was late after a pause of the leader](bugs/controller-21-lag-alert-late-under-new-leader.md).

### The figures of those rounds

The mix of rollbacks can fail: on the code from before roll calls, it [reported a lost write after 12 s](torture-rollbacks.md).

The rounds at 19f49f1 ran 102 small clusters at a time on 17 machines.

| mix | faults | handoffs | result |
| --- | --- | --- | --- |
| rollbacks | 5,168 | 14,529 | one report, in which [the checker was wrong](#the-runs-with-vms-backups-and-failovers) |
| usual | 5,294 | 13,823 | passed |
| failovers | 2,283 | 5,840 | passed |
| VMs | 1,759 | not counted | passed |

A shorter round of 2,891 faults at 7ecaf36 had [two reports](#two-reports-that-were-traced-later). In one, plain exports could write an attached disk after the registry had been restored from a backup, which was real and is fixed.
In the other, a lag alert was missing or late. Both a flaw in the checker and a late alert could explain that, and both are fixed.

The next three sections are about shorter runs from before 7da652d4.

### Failovers, mending and scrubs

The mix of failovers has had three short runs. The counts of faults include jumps of a clock.

| run | faults | failovers | new standbys | scrubs | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 159 | 13 | 11 | 245 | passed |
| 2, seed 2592819640 | 403 | 37 | 81 | 1,135 | `MoveFaked`: a move was aborted with the wrong reason, which is fixed |
| 3, seed 1549675752 | 683 | 45 | 59 | 1,120 | passed |

Few of those failovers held several disks together: 5 in the second run and 8 in the third. Torture's checker does not prove that a failover
fences the old guest. The acceptance tests and the real guest in `lab/hypervisors` do.

### Protected VMs and backups

The mix of VMs passed with 1,146 faults, 1,319 moves and 2,637 different images of whole VMs. The run before it, with the same seed, had found
[a flaw](common-points.md), which is fixed. Four runs with 660 faults read 1,473 [backups](backups.md), and found no breach.

### On separate machines

One run on 36 hosts passed. Two later ones, with TLS, **failed.** They found no lost write and no second writer. A lag alert flapped, which is fixed, and the checker wrongly reported one
read. Some disks were not shown to recover within 30 s. A third run **failed** in that way too, and showed that the rig's own proof took 14 to 40 s, because it tried the hosts one after another.
With a proof that tries them all at once, one run passed, and every surviving disk recovered within 18 s of the last fault. The first failure, in which the guests' own link was
overloaded, has not been repeated. [earlier-scale](earlier-scale.md#on-separate-machines) has the details.

## The runs after the fixes of the defects found at 7da652d4

On 2027-01-05, debug builds of two commits ran `scripts/torture MIX 1000 CLUSTERS` for 17 minutes, with four clusters each for the usual mix and for rollbacks, and two each for the other mixes.
Each mix had two runs at each commit, with `DURATION` between 121 and 300 s. The one machine had 32 cores and was shared with builds and other tests. Its load average was between 175 and 260 whenever it was read.

| mix | faults at e4e4ed89 | faults at 444d56b2 | handoffs | breaches |
| --- | --- | --- | --- | --- |
| usual | 669 | 581 | 2,735 | none |
| rollbacks | 568 | 515 | 2,387 | none |
| failovers | 324 | 367 | 1,992 | none |
| VMs | 456 | 455 | not counted; 1,366 moves | none |

The checker found no breach in any of the 48 histories, so there is no seed to record. All 24 processes nevertheless ended with `FAILED` and "too little happened", because their time ran out before they had made
their share of 1,000 faults. That was their only complaint. The checker was not changed for these runs.

These runs prove less than the long ones above.

- About a third of the 3,935 faults are jumps of a clock, and the mixes of failovers and VMs stayed below 1,000 faults in all.
- No cluster lived for as long as six minutes.
- Rare faults were hardly tried. The usual mix made no crash right after a commit, and the mix of failovers made two.
- No run used `--second-drives` or `--upgrade-from`, and only the usual mix and the mix of rollbacks used TLS.
- The fixes that came after 444d56b2 were not in these builds.

## The runs of the mix of VMs after it failed in CI

Each run had the test's settings and targets, with its failed seed 2345058757 or a random one. Each was confined to one core, or shared one with another run, on a machine whose 32 cores had a load of 100 to 400.
About a quarter of the faults are jumps of a clock.

| build | runs | faults | reports |
| --- | --- | --- | --- |
| 179d0f96, with failing reads only | 7 | 202 | `CommonPointLost` in three runs: [review 400](bugs/review-400-passing-read-errors-cost-the-standby-its-points.md) |
| with the fix of review 400, and only failing reads, failing syncs and kills | 11 | 352 | none |
| with that fix, on one core | 14 | 1,858 | none |
| with that fix, on half a core | 4 | 671 | `NoRecovery` in two runs: [review 403](bugs/review-403-export-waits-for-the-common-point.md) |
| with the fixes of review 401 and 402 too | 16 | 1,696 | `NoRecovery` in one run, while it had a third of a core: review 403 |
| a8c60325, four of them on half a core | 20 | 2,762 | none, but one recovery took 29.5 s |
| the code of a02d93b7, with the fix of review 403 | 12 | 1,336 | `NoRecovery` in one run, on half a core |

No run with the fix of review 400 lost a common point, and no run showed a wrong image. In the last report nothing was stuck, but every step was slow: a `disk delete` took up to 4 s, and the move that brought the VM together ended 11 s after the faults.
The test's limit of 30 s is in real time, so a machine that is starved enough will still fail it. These runs are too few to show that it fails less than once in 100.

## Whether the checks find the worst bugs without a script aimed at them

| flaw that was put back | mutant | caught by |
| --- | --- | --- |
| a late cutover takes the wrong epoch | `late-go` | the random simulation, and the model |
| two owners after a restore | `no-replica-note` | torture's default mix, in one of three runs of 12 cluster-minutes |
| a rolled-back owner does not wait for its replicas | `no-wait-for-replicas` | torture's default mix, in three of three such runs |
| a replica lets that owner overwrite it | `no-restart-history` | the random simulation |
| a flush does not advance the position | `flush-not-witnessed` | the random simulation |
| a fenced guest is served | `no-guest-fence` | torture, within seconds |

The two torture rows were run at 959f5f1, with the patch applied and the command above. `scripts/mutants` uses a scripted test for
those two, because a random run may miss them.
Since roll calls replaced the restart history, `no-gaps` has taken the place of `no-restart-history`.

## The handoff's pause

The pause was measured before and after the copy's task was rewritten, alternating, with 300 handoffs in each run. The first run of
each build timed out and gave no figures.

| build | the guest's wait: median | p99 | the pause as reported: median |
| --- | --- | --- | --- |
| 2cb3522 | 10.5 and 10.0 ms | 31 and 25 ms | 5.8 and 4.9 ms |
| d43cadd | 10.7 and 10.4 ms | 28 and 27 ms | 5.1 and 4.6 ms |

These two pairs show no difference beyond their own spread. The measurement was not repeated after the later fixes.

## The suite's own runs, repeated in session 3

Each run had the settings of the suite's test of its mix, with a new seed, and no crash points. They ran on 32 cores at a load of 140 to 470. About a third of the faults are jumps of a clock.

| commit | mix | runs | faults | reports |
| --- | --- | --- | --- | --- |
| 179d0f96 | usual | 35 | 3,494 | none |
| 179d0f96 | rollbacks | 15 | 880 | none |
| 179d0f96 | failovers | 8 | 457 | none |
| a2462435 | usual | 4 | 371 | none |
| a2462435 | rollbacks | 10 | 393 | none |
| a2462435 | failovers | 8 | 583 | none |
| a2462435 | VMs | 10 | 793 | none |

Other runs of that session did give reports, and none of them was of a lost write or a wrong read.

- Another 11 runs of the usual mix at 179d0f96, 7 of them confined to one or two busy cores, gave [a fence that the checker did not know of](bugs/torture-checker-lacked-new-boots.md), a late recovery and a stalled guest.
  The second had requests of half a second throughout. The third was on one core, and was not looked into.
- A run of the mix of rollbacks found [review 477](bugs/review-477-rebuild-asks-span-by-span.md).
- One run of the usual mix recovered late while its reads took 60 to 250 ms, and [another](bugs/torture-starved-in-ci.md) while its etcd was slow.

No mix reached 1,000 faults on the session's last code.

## The last product code of session 4

These runs are of 07b775ec. Each had the settings of the suite's test of its mix, with a new seed, and no crash points. They ran on 32 cores at a load of 60 to 330. About a third of the faults are jumps of a clock.

| mix | runs | faults | reports |
| --- | --- | --- | --- |
| usual | 5 | 481 | none |
| rollbacks | 8 | 453 | none |
| failovers | 7 | 442 | none |
| VMs | 7 | 562 | none |

**No mix reached the target of 1,000 faults.** Two runs of earlier builds of that session reported `NoRecovery` on an overloaded machine, and neither had a lost write or a wrong read.
In one, with VMs and the seed 2350291754, handoffs took up to 2 s and a standby's lag stayed at 1.5 s. In the other, with the seed 1514695640, writes stalled for 9 to 13 s. Overload is the likely cause, but that was not proved.

## Power cuts and failed syncs, on the one log

On 2027-01-10, each row ran two clusters with a new seed, on 32 cores that were shared with builds and tests, at a load of 110 to about 400. The binaries were release builds, which have no crash points.

    torture run --clusters 2 --under /dev/shm --faults PowerCut,FailingSyncs --duration 900

*Before* is b108e9c6. *After* has the [two changes of the write path](commits-beside-a-copy.md), and the fix of the bug that the second row found.

| code | options | seed | power cuts | failed syncs | flushes | reports |
| --- | --- | --- | --- | --- | --- | --- |
| before | | 494978720 | 355 | 82 | 96,635 | none |
| before | TLS; only failing syncs, and the cuts that follow them | 3914949765 | 27 | 232 | not noted | `GuestStalled` and `NoRecovery`: [the product](bugs/refused-writes-each-dial-the-owner.md) |
| after, without that fix | TLS; one cluster | 1509644021 | 4 | 2 | not noted | `NoRecovery`: that bug on one disk, and two others were 3 and 4 s late |
| after | | 3766567917 | 288 | 71 | 92,889 | `NoRecovery`: once 0.1 s late, and slow starts in both clusters |
| after | TLS | 2967782687 | 408 | 86 | 153,087 | `NoRecovery`: slow starts in one cluster |
| after | | 2612905104 | 297 | 53 | 114,567 | none |
| after | `--mix caches`, with 129 kills too | 817854159 | | 97 | 82,588 | `NoRecovery`: a damaged file system |

**In those 2,002 faults no flushed write was lost, no read was wrong, and no sound block was called damaged.** But five of the seven runs failed, each because something did not recover in time.
Five more clusters that had been started with the third row's were stopped after three minutes, to take the fix. They had reported nothing, and are not counted.

- **Slow starts.** Within the same minute, at the highest load, five agents of three separate clusters each took about 35 s from a power cut to their first line of log. They then recovered as usual.
  Other tests had left 15,000 files in `/dev/shm`, which a starting agent lists. That is the suspect, and it was not proved.
- **A damaged file system.** After a dropped cache and a power cut, ext4 had a directory entry for a deleted inode, and one standby could not be opened. It said so, and its owner went on serving.
  The rig runs no replayer, and leaves the file system mounted for 2 s after the failure. So this looks like [the known limit](limits.md#a-dropped-cache), but the file system's journal was not examined.

Four more clusters then ran a debug build of 93bec039, two with every crash point (seed 3465140689) and two with TLS (seed 1393752279). They made 106 power cuts and 15 failed syncs, and lost no write.
**Both runs failed with `NoRecovery`,** and three of the clusters ended within three minutes. The load was about 200, and most of their recoveries took 8 to 30 s. In one, a drain overran its 350 ms and the handoff was being retried.
In another a prepared move was queued because its comparison had found the standby out of reach, and in the third an attached guest's writes took over 5 s. Starvation is the likely cause, but that was not shown. **The campaign has not been run on a quiet machine.**
