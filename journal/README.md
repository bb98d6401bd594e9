# Journal

Each file records one decision: the problem, the options with their numbers, and what went wrong. It begins with the decision's date, and says whether it is still in force.
An entry describes the code of its day, so its paths and words may have changed since. [names.md](names.md) translates the older words, and
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is.

Each file in [bugs/](bugs) records one bug instead: how it showed, its cause, its fix, its test and what the fix cost. [lab/defects/defects.toml](../lab/defects/defects.toml) is their index,
apart from those that were found and fixed in one go, which are named `new-*.md`. The files `suspicions-*.md` say what became of the suspicions that came from reading alone.

## The ten decisions that matter most

1. **[handoff](handoff.md).** A disk changes hands by one compare-and-swap on one record. No lease and no clock is involved.
2. **[one-log](one-log.md).** A write reaches the image only once a log durably lists its blocks, which is how [tracking](tracking.md) lets a move resume after a power cut. A flush is one write to that log.
3. **[convergence](convergence.md).** A move mirrors writes from memory while that is cheap, and otherwise makes passes. A guest waits only when it is a whole window ahead, until a held move is [ready](strict-mirroring.md).
4. **[standby](standby.md).** A standby stages each recovery point and applies it atomically, so it is consistent even while it catches up.
5. **[rollback](rollback.md).** Whatever has rebooted is in doubt until a roll call has settled it. Nothing looks for evidence of a rollback, because evidence can come too late.
6. **[handover](handover.md).** A disk has [one writing guest](fencing.md) at a time, and passes to the next only by an explicit handover. A service on each host gives that as it [migrates the machines](machines.md).
7. **[admission](admission.md).** The planner runs only as many moves at once as it takes to fill each link, because every further move adds bytes to send.
8. **[direct-io](direct-io.md).** Images bypass the page cache, through an io_uring on each thread.
9. **[copy-task](copy-task.md).** One task owns each copy. Its decisions are a pure state machine, which the model checker and the simulation run too.
10. **[reconciler](reconciler.md).** Every order is a stored intent, and one function says where each VM's copies should be. So evacuations, returns and [rollouts](rollout.md) need no rules for each other.

[limits](limits.md) has the argument for each defect that cannot be fixed.

## Handoffs and streams

| file | subject |
| --- | --- |
| [archive.md](archive.md) | The format of off-site backups, and how they run and are pruned without a lock. |
| [survivor](survivor.md) | a copy goes only while a sound one survives, whatever decides that |
| [remains](remains.md) | one ranking of the copies that are left of a disk |
| [needed-waits](needed-waits.md) | the history that would lose data without each wait |
| [guests-that-may-still-be-there](guests-that-may-still-be-there.md) | how an agent knows that a guest has not left |
| [newcomers](newcomers.md) | when a guest on a plain export must show that it is alive |
| [plain-writers](plain-writers.md) | one address at a time writes through a plain export |
| [old-orders-and-overlays](old-orders-and-overlays.md) | what may end or start a VM under libvirt |
| [failed-flushes](failed-flushes.md) | treating a failed flush as a power cut |
| [strict-mirroring](strict-mirroring.md) | a write during a ready move waits for the destination, and what that costs |
| [thin-disks](thin-disks.md) | why a thin disk's move was slow, and the log that replaces the map of holes |
| [scattered-disks](scattered-disks.md) | a quadratic search, the order of scattered disks, and two rules that left the link a third empty |
| [crowded-drives](crowded-drives.md) | why a drive with slow flushes starved its guests, and what a guest that fills holes cost its own move |
| [where-an-evacuation-goes](where-an-evacuation-goes.md) | the phases, the link's use and the threads' time of four evacuations, and what stands in the way |
| [guests-beside-a-copy](guests-beside-a-copy.md) | traces of a commit beside a copy, of a write in a ready move and of a handoff, and two changes that gained nothing |
| [commits-beside-a-copy](commits-beside-a-copy.md) | why a guest that commits loses half its rate beside a copy, two changes of the write path, and the gaps that remain |
| [new-blocks](new-blocks.md) | undoing the writes to new blocks after a failed flush |
| [witness](witness.md) | telling a harmless change of a copy's files from a rollback |
| [stopped-clusters](stopped-clusters.md) | protocol 12: old registries are taken over, imported files are copied before use, and old releases are stored samples |
| [protocol-11](protocol-11.md) | why the protocol rose, and what became of the tests of version 9 |
| [handoff-pause](handoff-pause.md) | the steps of the pause, and the two that were shortened |
| [late-cutover](late-cutover.md) | a cutover names the epoch at which the gate was drained |
| [late-commit-position](late-commit-position.md) | a destination that won a handoff after a new stream had made it forget its position |
| [streams](streams.md) | the copy's task decides how long a stream lives, and whether it may hold a guest |
| [silent-hosts](silent-hosts.md) | no guest waits a second for a machine that has died or frozen, and none gives up on one that is only busy |
| [limping-standbys](limping-standbys.md) | when guests stop waiting for a sync standby that is slow, and when they must not |
| [slow-destinations](slow-destinations.md) | why moves to slow drives never ended, and how a stream narrows itself |
| [checkpoint-numbers](checkpoint-numbers.md) | no number names two checkpoints, even after a peer's rollback |

## The data path

| file | subject |
| --- | --- |
| [data-path](data-path.md) | direct or cached I/O, huge pages, io_uring; the rivals are in f142a75 and 9c090a1 |
| [bitmap](bitmap.md) | locked, freeable leaves; the lock-free rival is c697fd6 |
| [durable-bitmap](durable-bitmap.md) | the intent log is a packed bitmap and a short tail, and is compacted beside the batches |
| [device](device.md) | copies may queue as much on a drive as its guests do; the first-ranked copy goes first; the rivals are cadbb3a and c8852cc |
| [lanes](lanes.md) | one ordered stream over several connections; aws-lc-rs; checkpoints that scale with the link |
| [rests](rests.md) | where a guest's time goes during a move; copies rest for the guests that they measurably slow |
| [slow-source](slow-source.md) | evacuating a failing drive without stalling its guests |
| [lanes-that-write](lanes-that-write.md) | lanes that read and write by themselves; what a copy costs, and what keeps it from its limit |
| [compression](compression.md) | LZ4 and the levels of zstd on realistic images; a budget of idle CPU time for each host; the rivals are 3d804c2 and c9b753a |
| [forwarding](forwarding.md) | forwarded requests are paced, and no sender runs a link into debt |
| [large-writes](large-writes.md) | why moves of thin disks under 32 MiB writes never ended; a trip back that survives a crash |
| [threads-for-queues](threads-for-queues.md) | a guest's busy queues are lent to other threads |
| [serving](serving.md) | the servers poll briefly for a busy guest, and copy a write once |
| [nbd](nbd.md) | serving NBD |
| [footprint](footprint.md) | connections share bounded pools of threads, and what a host with twenty busy disks uses |
| [volume-bounds](volume-bounds.md) | long checkpoints, locks held over I/O, queued slices of long writes, and walks of every extent |

## Evacuations and the fleet

| file | subject |
| --- | --- |
| [rollout](rollout.md) | how a rollout is stored, what `ready` means, and how each host is patched once |
| [accepted-losses](accepted-losses.md) | how an asynchronous standby takes over under its disk's name, and how the loss is bounded |
| [rollout-waves](rollout-waves.md) | why waves are not stored, what ends a soak, and how the operator's check is awaited |
| [rollout-quorum](rollout-quorum.md) | which hosts run etcd or a controller, and which of them may go down |
| [patch-baselines-and-holds](patch-baselines-and-holds.md) | what "done" is measured against, and who may lift a cordon |
| [rollout-plans](rollout-plans.md) | why a small rollout follows a plan, and what a stuck one does |
| [rollout-times](rollout-times.md) | where a rollout's time goes, and what a host that is back was waiting for |
| [returns-and-links](returns-and-links.md) | why a return to a stale copy takes no turn on the link, and where real rollouts lose time |
| [rollout-schedule](rollout-schedule.md) | the order of a rollout's hosts, where their disks go, and the balance at the end |
| [preparation](preparation.md) | copying ahead with background moves, which mirror to stay near; the rival is 816cec3 |
| [protected-disks](protected-disks.md) | an evacuation hands a disk to its standby, and does not fill the destination from it |
| [reconciler](reconciler.md) | intents, one goal for each group, and an agenda in place of scans |
| [precedence](precedence.md) | which order steers a disk that several want, and when a move gives way |
| [returns](returns.md) | the order of a return, and the first record of changes |
| [audits](audits.md) | a standby or an old image reads itself against its checksums, so that its owner need not be read; a return sends an exact record |
| [return-times](return-times.md) | where a return's time goes; inspections leave writes half of the queue; the test of each claim; kept blocks are synced only when they are at stake; a record stays for an hour; rollouts audit ahead |
| [controller](controller.md) | what a controller keeps, and how it stays exact |
| [controller-crates](controller-crates.md) | the planner, the cluster, the policy and the controller as crates, and the layers within |
| [controller-cost](controller-cost.md) | alerts, grants, roll calls and placement follow what changes; what an order of 6,000 moves costs |
| [views](views.md) | readers of the controller's state get a copy that shares its structure, in place of a lock |
| [small-reports](small-reports.md) | written hosts' reports, patient agents, large orders and rollouts; why 10,000 hosts still fill the leader |
| [pulses](pulses.md) | where the leader's time goes; a calm host sends only numbers; a convoy at the state's lock; what stops 10,000 hosts |
| [slow-answers](slow-answers.md) | signs of life in place of second tries; lanes of threads; a warm leader; 10,000 hosts on separate machines, with faults |
| [fine-print-of-hosts](fine-print-of-hosts.md) | rare limits of storage, drives, names, etcd and restores that the manual leaves out |
- [where-the-time-goes](where-the-time-goes.md): an evacuation of 300 of 2,000 real agents on separate machines, phase by phase.
| [busy-leader](busy-leader.md) | a leader keeps its lease, and hosts join and get their orders, while it is overloaded |
| [scale](scale.md) | what gave way on the road to 2,000 hosts, and then to 10,000 |
| [capacity](capacity.md) | one ledger for each drive, with margins in proportion from 74 MiB to 22 TB |
| [room-for-snapshots](room-for-snapshots.md) | who gives way on a full drive, and why a snapshot never does |
| [stale-copies-give-way](stale-copies-give-way.md) | who may delete a stale copy for its space, and which goes first |
| [thick-disks](thick-disks.md) | thickness is in the record; which imports are thick; NO_HOLE |
| [emptying-a-drive](emptying-a-drive.md) | a copy changes drives inside its agent, and not by a handoff |
| [calm](calm.md) | a share of each link for standbys, and restarts that raise no lag alerts |

## Standbys, failover and backups

| file | subject |
| --- | --- |
| [one-log](one-log.md) | a flush is one durable write to one log, and an unflushed write waits in shared memory |
| [one-flush](one-flush.md) | stamped sectors and the log's own records take the place of three more flushes |
| [early-writes](early-writes.md) | a sync standby gets each write before its intent is durable, and lists the blocks that the owner may not know of |
| [parallel-flush](parallel-flush.md) | an owner and its sync standby sync at once, driven by the guest's own thread |
| [standby-buffer](standby-buffer.md) | a sync standby acknowledges unflushed writes from shared memory |
| [write-path-times](write-path-times.md) | where a commit, a queue of 32 and a large write spend their time, and what stands in the way |
| [write-behind](write-behind.md) | each block is hashed once, and a sync standby acknowledges bulk from memory |
| [commit-timeline](commit-timeline.md) | where a commit's time goes on both hosts, its limit, and what each change gained |
| [one-write-path](one-write-path.md) | one way to write an image, and the rule that nothing blocks a thread with requests |
| [provenance](provenance.md) | one verdict on whether a copy's files were put back, the seals, and when checksums are kept |
| [checksums](checksums.md) | a checksum for each block, such that no crash makes a block look damaged, and what it costs |
| [lasting-checksums](lasting-checksums.md) | checksums that outlast full drives, damage to their log and new images, and what a power cut still hides |
| [lost-blocks](lost-blocks.md) | a lost sector travels as a mark in the image |
| [catch-up](catch-up.md) | a standby under a fast random writer: staging, folding, readers and memory |
| [common-points](common-points.md) | the standbys of a VM pin one instant that they all have, and save old blocks if they must go past it |
| [one-decision](one-decision.md) | a failover covers a whole VM on all the lost hosts, and a standby applies its log before it is started |
| [host-failover](host-failover.md) | a stored order; a VM's promotions are held until all its standbys have fenced; when automatic failover holds back |
| [mending-and-scrubbing](mending-and-scrubbing.md) | a lost standby is replaced before it is retired; scrubs run in slices; what a repair keeps |
| [verification](verification.md) | `disk verify` holds no lock, and repairs only on request; a guest's wait for a sync standby is bounded |
| [rebuilding](rebuilding.md) | an owner's lost copy, from its sync standby |
| [clocks](clocks.md) | lag without a wall clock, and what else a wrong clock can do |
| [records ahead](records-ahead.md) | backlogs are sent and a standby is folded before a handoff, so its pause carries only the last additions |
| [backups](backups.md) | a backup's changes are a backlog that is never sent, and its instant need not be exact |
| [snapshot schedules](snapshot-schedules.md) | retention counts newer snapshots and not only time; a standby takes its own, and no other copy is sent them |
| [snapshot times](snapshot-times.md) | old blocks are saved while the image takes the batch before; what a snapshot costs a guest and a move |
| [snapshot transfer](snapshot-transfer.md) | a replica gets a snapshot as its difference from an instant that it has |
| [layer indexes](layer-indexes.md) | an index belongs to its layer, and has a budget |
| [reverts](reverts.md) | a revert waits for no standby, and a disk that is started from before its end waits for an operator |
| [snapshots](snapshots.md) | a copy releases a snapshot only on the record's word, and the reports say who holds it |
| [history](history.md) | one chain of appended layers keeps the instants of backups and common points, and only its newest is written |

## Guests and VMs

| file | subject |
| --- | --- |
| [guests](guests.md) | guests that outlive their agent |
| [handover](handover.md) | an attachment serves one process, and a disk passes to the next only by a handover |
| [stamps](stamps.md) | under libvirt, memory carries the names of its runs, and the source's word hands the disks over |
| [second-boots](second-boots.md) | how a second boot used to be told from a migration; attaching again; the runs under libvirt |
| [hang-ups](hang-ups.md) | keeping a dead client's writes from landing over its successor's |
| [migration](migration.md) | a guest's unanswered requests are kept in its own memory |
| [adoption](adoption.md) | a running domain is switched to its copy while it is paused, so that no crash can boot a stale disk |

## Disks and drives

| file | subject |
| --- | --- |
| [own-images](own-images.md) | an import copies or takes its file, and disks that were served in place are migrated under their guests |
| [import](import.md) | what `disk import` refuses, the locks that keep QEMU out, and the reader of qcow2 |
| [templates](templates.md) | a new disk is filled from a snapshot of its template before it is a copy; sharing blocks |
| [resize](resize.md) | growing a disk under its guests |
| [disk-io](disk-io.md) | the owner enforces a disk's limits, and is asked for its statistics only when somebody wants them |
| [space](space.md) | a reserve, so that a full host can be evacuated |
| [drives](drives.md) | several drives for one agent; what a host says while one is missing |

## The registry, rollbacks and failing storage

| file | subject |
| --- | --- |
| [registry](registry.md) | the embedded store, and etcd |
| [registry-runs](registry-runs.md) | a store is trusted only while some controller stays connected to it |
| [retries-after-restore](retries-after-restore.md) | a retry that a replaced registry refuses exits 3, not 1 |
| [kept-copies](kept-copies.md) | copies that only an operator may delete |
| [reverted-images](reverted-images.md) | an imported image on a volume of its own carries a counter, so that a revert is noticed |
| [overtaken-owners](overtaken-owners.md) | a former owner whose promotion was forgotten is no point of the disk; a rig timeout that did not hold |
| [seeding-in-doubt](seeding-in-doubt.md) | an owner that has lost its sync standby starts no stream to another replica until it wins an epoch |
| [unreadable-blocks](unreadable-blocks.md) | a block that a replica cannot read counts as different; a replica that cannot be opened is not erased |
| [unrecorded-loss](unrecorded-loss.md) | a failed sync is admitted even when the state file cannot be synced either |
| [late-loss-after-failed-sync](late-loss-after-failed-sync.md) | a failed sync loses unflushed writes when the copy is reopened, and the checker allows for that |

## Security and operation

| file | subject |
| --- | --- |
| [tls](tls.md) | identity |
| [authorization](authorization.md) | what one host may make another do |
| [barred-names](barred-names.md) | revoking a name without a date, and why not by etcd's users |
| [reused-names](reused-names.md) | keeping a guest's certificate from the next disk of its name |
| [revocation](revocation.md) | revoking any certificate, and knowing that it exists |
| [threat-model](threat-model.md) | what a stolen key or a captured host can still do, and the bounds on input |
| [joining](joining.md) | a host joins with a token for one name, and the authority's key stays on one machine |
| [additions](additions.md) | why whatever the previous release cannot read is refused where it is stored or sent |
| [upgrades](upgrades.md) | consecutive versions work together, and an operator raises the cluster's version; the old builds that test this |
| [rare-failures](rare-failures.md) | why whole runs of the suite failed, and what found the causes |
| [races-in-tests](races-in-tests.md) | how races were looked for in the tests, and the two that were the product's |
| [suite-time](suite-time.md) | one queue and two lanes for `scripts/test`, and where its CPU time goes |
| [dawdling](dawdling.md) | random pauses in the rig bring out the races of tests |
| [placement-rule](placement-rule.md) | labels, VMs that stay apart, VMs that cannot migrate, and sampling hosts |
| [slow-machines](slow-machines.md) | telling a limping drive or path from a busy one, and what follows from a verdict |
| [event-log](event-log.md) | events that outlive their leader without loading etcd |
| [monitoring](monitoring.md) | lost standbys, waiting moves, final figures, dry runs and unknown names |
| [one-source-of-alerts](one-source-of-alerts.md) | alerts have one source, and outlast their leader |
| [why-is-it-slow](why-is-it-slow.md) | a guest's latency by cause, from two hosts' books; what limits a move, by sampling |
| [dashboard-changes](dashboard-changes.md) | the dashboard may direct evacuations and nothing else; how tables fit a terminal |

## Tests and benchmarks

| file | subject |
| --- | --- |
| [model-cost](model-cost.md) | fewer and cheaper states in the ownership model, and a model of the attachment fence |
| [roll-call-model](roll-call-model.md) | a model of reboots and rollbacks around the shipped `settle`, and the thirteen corrections that it led to |
| [simulated-handoff](simulated-handoff.md) | the simulation drives the shipped state machine, and what it leaves out |
| [simulated-failover](simulated-failover.md) | the simulation runs a sync standby's enrollment and failover, with attached guests |
| [torture-faults](torture-faults.md) | stalls, failing devices, and rollbacks that always have a witness; how soon each known flaw is caught |
| [torture-rollbacks](torture-rollbacks.md) | a mix in which whole machines go back; an operator who follows the alerts; a bound on a guest's wait |
| [torture-rivals](torture-rivals.md) | how the torture rig checks fences when commands have unknown outcomes |
| [torture-rollouts](torture-rollouts.md) | a mix in which rollouts reboot the hosts, and how their limits are checked |
| [checking-handovers](checking-handovers.md) | how torture, the trials and the stories check runs and handovers; a hole that they found in the design |
| [narrower-excuses](narrower-excuses.md) | when the torture rig excuses a refused write or forces a start, and what the stricter rules found |
| [writes-after-a-forced-start](writes-after-a-forced-start.md) | the checker does not take a new guest's write for part of the point that a disk was started from |
| [package](package.md) | testing the package under real systemd; doing without `openat2` |
| [minimal-root](minimal-root.md) | the README's two commands in a minimal Debian root |
| [life-size-benchmark](life-size-benchmark.md) | drives in memory, a guest on libblkio, and power cuts that lose direct writes |
| [baseline](baseline.md) | the commit that later ones are measured against |

## Background and records

| file | subject |
| --- | --- |
| [openstack](openstack.md) | who hands over under Nova, the roles, and what kills leave behind |
| [openstack-draining](openstack-draining.md) | how evacuations and rollouts migrate Nova's VMs |
| [agreeing-with-cinder](agreeing-with-cinder.md) | how what a failed operation of Cinder has left is mended |
| [hypervisors](hypervisors.md) | what to take from production systems |
| [names](names.md) | the code uses the field's ordinary words; a table of the old ones |
| [campaigns](campaigns.md) | every long torture run and what it reported; which checks catch which mutants; the handoff's pause |
| [promise-checks](promise-checks.md) | each run of the check of every promise, with its commit and its results |
| [checks-of-the-fixes-guests](checks-of-the-fixes-guests.md) | an independent check of the fixes for guests and exports |
| [checks-of-the-fixes-security](checks-of-the-fixes-security.md) | an independent check of the fixes to certificates and rollouts |
| [checks-of-the-fixes-storage](checks-of-the-fixes-storage.md) | an independent check of the fixes to failed flushes, damage and restores |
| [outside-check](outside-check.md) | a check from the documents alone, in drills that aim their faults; what the mutants showed it to miss |
| [first-outside-check](first-outside-check.md) | the earlier check from outside, and its twelve findings |
| [costs-of-the-bug-round](costs-of-the-bug-round.md) | what the fixes since 805ffc35 cost guests, evacuations and a rollout, with every run |
| [costs-of-ending-the-losses](costs-of-ending-the-losses.md) | the evacuations timed against 7fea7fea, before any speed work |
| [unexplained-reports](unexplained-reports.md) | the attempts to repeat reports that had no known cause |
| [final-timings](final-timings.md) | every run behind the manual's older figures, beside 14f354d1 and QEMU, with those that failed |
| [evacuations-measured-again](evacuations-measured-again.md) | every run of the life-size evacuations once imports had no digest, beside earlier releases |
| [write-path-measured](write-path-measured.md) | every run of the new write path beside 14f354d1, QEMU and the bare drive |
| [earlier-performance](earlier-performance.md) | the benchmarks of earlier versions |
| [earlier-scale](earlier-scale.md) | every run at scale, with the failed ones; why 2,000 agents no longer fit on one machine |
| [earlier-runs](earlier-runs.md) | the long runs from before roll calls and direct I/O |
| [bugs](bugs.md) | the bugs that the checks found, and the cases in which a check was wrong |

## Superseded

[rollback](rollback.md) has replaced all of these but `tallies`.

| file | subject |
| --- | --- |
| [restores](restores.md) | one owner after the registry is restored |
| [tallies](tallies.md) | three hosts kept what a move has sent; now only its source does |
| [evidence-of-rollback](evidence-of-rollback.md) | when a starting owner waited, and how a replica recognized one that was rolled back |
| [silent-rollbacks](silent-rollbacks.md) | a store or a standby that is put back without a word; a displaced owner; a flush under a sync standby |
| [newer-standbys](newer-standbys.md) | a standby that outlives both its owner and the registry is kept |
| [confirming-a-restore](confirming-a-restore.md) | `new-generation` counts even when a host reports the restore at the same moment |
| [forced-starts-and-claims](forced-starts-and-claims.md) | `disk force-start` is refused while another host claims a later epoch |
| [newer-destinations](newer-destinations.md) | a move's destination that outlives the owner's data is kept |
| [reverted-standbys](reverted-standbys.md) | a former owner is kept if its standby took over without writes that it had confirmed |
