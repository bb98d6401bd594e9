# Fault tests that had become looser than the ones they replaced

Date: 2027-01-06.

A fault test that is replaced must be as strict as the old one. A developer who had not written them compared the tests below with 7da652d4, or with their first version.
"Seen to fail" means that the flaw was put back into the product, and the test caught it.

## Made stricter

| test | what it had let pass | what it requires now |
| --- | --- | --- |
| Acceptance `returns.rs` | Five tests, two of them of standbys, had no limit on what is sent. | Each may send the blocks that differed, the hashes and 12 KiB, and must send at least half of the hashes. The kernel counts a standby's bytes. |
| The busy disk of a returning VM | It could be sent whole. | It must take over its old image. Its guest may write more than the disk holds, so a new test has a slow guest and allows each write twice. Seen to fail. |
| Mutants of returns | Two had gone with the change records. | `old-image-not-compared` and `old-image-sent-whole`. |
| Acceptance `attachments.rs` | A forced start had taken the place of the promotion. | A restored registry learns a fence from a standby that is promoted later, and from an owner that was promoted after the backup. |
| `old_qemu` | A guest could hang if an alert named it. | The first scenario is back, as the expected failure of [review 430](bugs/review-430-old-qemu-hangs-a-paused-guest.md). The alert has a scenario of its own. |
| `was_never_made` in the model of roll calls | Any record without an epoch could be written off, if no copy was left in the end. | The ledger excuses only a roll call after a cold start that everyone answered before any host had heard of the disk. |
| `liar.rs` | A liar that had really asked for the disk could get it while its owner might serve. | Both the old condition and the new one. |
| `may_differ` in the simulation | A bad sector excused a difference of any size. | One block for each bad sector. Working out that limit showed [review 431](bugs/review-431-bad-sector-counts-as-a-mebibyte.md). |
| The test of review 365 | Any 25 s without a second leader, even with no first one. | The first controller leads, sees exactly half of the hosts, and stays through ten complaints. Seen to fail. |
| The test and the story of review 296 | They depended on a race, and any other error passed. | The source's opening is stalled, and the new disk must be served with the right bytes. The test was seen to fail. |
| The story of review 103 | Three broken connections left one probe over, so it did not reach the keepalive. | It also runs with five. |

## As strict as before

- `adoptions.rs` waits for a cancellation to be confirmed, and a new test covers the refusals before that.
- `fake-virsh.rs` has gained states and refusals, and lost none.
- Torture's `watcher.rs` may ask for an alert for 3 s, but takes a new view of the lag just before it reads the standby.
- `failed_storage.rs` required an error for a damaged commit. Each commit now has two copies: one damaged copy must lose nothing, and two must give that error.
- The simulation's `world/returns.rs` no longer resumes from a checkpoint, and neither does the product. Its tests require each hash once, and exactly the blocks that differ.
- `security/hosts.rs` checked that an operator's proof expires. It now requires that such a proof is refused from the start.

## Remainders that had no entry

Review 380 has a story, and its sibling on a promoted standby is fixed as [review 432](bugs/review-432-refused-writes-cost-an-owner-its-pins.md). The remainders of review 103, 184 and 300 were reproduced, and are open as
[review 433](bugs/review-433-old-segment-passes-for-a-keepalive.md), [434](bugs/review-434-two-disks-share-a-mark.md) and [435](bugs/review-435-cloned-machine-takes-its-name-back.md).

## Mutants

All of them apply. Those of the simulation and of the model of ownership were run, and three survive with the usual seeds: `early-change-log`, `early-loss-hidden` and `unsynced-change-log`. The code that each removes is still needed, and the random histories do not reach it with those seeds.
Each now names a directed test that catches it. The one for `early-loss-hidden` existed already, and the other two are new, in the simulation's `backups.rs`.
The mutants of the acceptance tests and of torture were not run.

`a_return_that_waits_for_its_host_holds_up_no_evacuation_of_the_disks_owner` at first read the old image after its host had started, when the return could be under way. It then counted too few changed blocks, and failed
once. It now reads the image before that start, as its neighbour does. The limit is the same.

## The tests that changed after 14f354d1

Date: 2027-01-08. These had been changed without a second reader. The verdicts come from reading, unless a run is named.

| change | verdict |
| --- | --- |
| The simulation damaged only 88 bytes of each block of the log. | **Looser, and restored.** The data is the same throughout a block, but a checksum could still have missed a part of it. Every byte is damaged again. |
| Two stories of a standby's damaged log erased one block, which parity now repairs. | **Looser, and restored.** With `twice` they erase both heads of the last record, so the damage must be noticed. |
| `resizing` waits until the raw images are equal. | As strict. The standby's export must still be right at the first look, and nothing writes or repairs during the wait. |
| `runs` waits for the sockets, and `missing_drives` for a report. | As strict. Both waits are part of the setup. The first uses a plain export, which begins no run. |
| `fake-virsh` answers nothing while a hook runs, in one test. | As strict. It locks a host where libvirt locks a domain, but only one domain starts at a time. The two hosts still race, and exactly one must win. |
| The dashboard's test clicks a link only once that has the search. | Stricter, because the link's address is now checked too. |
| The benchmarks' ledger looks at an image again for 120 s, and not 10 s. | As strict about lost and wrong writes, because the guest has stopped. It would not notice an image that is merely late. |
| The trial `limping` runs `doctor` on the sender. | As strict. It must name the host that the packets do not reach, which is what P186 says. |
| That trial restarts its controllers between stories. | Stricter for a first alert, which has half as long to end. It no longer shows that an alert ends after several relapses. |
| The formats leave out fields that are marked `#[serde(skip)]`. | As strict. Only that exact mark counts, and putting it on a field that is encoded shows as a removal. |
| The story of upgrades 1 writes to etcd itself. | As strict about compaction, and its author saw it fail on 7da652d4. It no longer shows that orders alone fit a quota of 4 MiB, and they don't. |
| `calm`, `mending`, `waiting_moves`, one test of standbys and the controller's embedded registry are in memory. | The assertions are as strict, and the limits of `waiting_moves` are the same in seconds of its link. **The workload is lighter,** because no sync takes time. That is not restored, since the product is right to react to a drive that stalls. Torture and the trial `limping` have slow drives. |
| `old_disks` and `rollbacks` put back files that were copied in use, which now claim no write of their epoch. | **Those tests show less,** because they would pass if a write did not raise the position. The suite does not: `a_directory_that_is_copied_back_over_the_same_inodes…` and the tests of `reverted_devices` keep their images' inodes, and depend on that comparison. |
| The mutants `no-commit-replay` and `unsynced-successor` accept one more message each. | As strict, because each new message also reports a lost write. |
| The mutant `successor-without-tail` accepts two more. | **Looser, and not restored.** It counts as caught if too much is resent, so it no longer shows that a copy would differ. It excuses nothing in the product. |
| `prepare_handoff` in the simulation allows more exchanges. | As strict. Nothing fails when they run out, so the higher bound only lets more histories reach a cutover. |

## The tests that changed after 16532bd6

Date: 2027-01-08. Most were changed because they had failed now and then. Their reader had written none of them. No check of a disk's contents is looser. The verdicts come from reading, unless a run is named.

### Looser

| change | what now passes | what would restore it |
| --- | --- | --- |
| Eight acceptance tests use `keeping_sync` before they fail an owner. | A `disk show` lies between the last write and the fault, so a standby that gets a write or a fence just after its acknowledgement passes. Any new epoch is excused. Torture still strikes with no gap. | Fail the owner at once. Look at the epoch afterwards, and play the story again only if it has risen. |
| The benchmark of failovers pauses its host again until every standby has `can_promote`. | Standbys that are often out for no reason. | Allow another try only after a new epoch. |
| Torture's mix of VMs makes a disk again if it raises `copy_missing`. | At first a creation that had exited 1 passed too. It now needs an unknown outcome, but still no cold start. | Require a cold start. |
| The operator of `machines::random` resumes a guest that is paused after its own migration. | Any such guest, whoever has paused it. That excuses a real outcome, in which a VM stays paused although no operator has paused it. | Resume it only if it was paused as the migration began. |
| In torture, a queued or prepared move may give way to a rollout's standby. | That message is believed during any rollout, as it already was after any return. | Require that the disk's standby was due to move. |
| Torture and the tiny fleet keep their devices in memory. | The registry's syncs take no time, which narrows the races around them. Fewer faults may meet a handoff, as below. | A recorded fault that slows the registry's drive, and a target for `faults:aimed`. |

A power cut loses as much in memory, because the rig shuts the file system down and empties its own model of the drive's cache. These are the means of torture's runs that passed, with the suite's targets.
They had several builds and a varying load, so a small difference shows nothing.

| mix, and where | runs | faults | aimed at a handoff | power cuts | handoffs |
| --- | --- | --- | --- | --- | --- |
| usual, on a drive | 5 | 123 | 11.4 | 17 | 166 |
| usual, in memory | 18 | 145 | 9.3 | 22 | 159 |
| rollbacks, on a drive | 11 | 62 | 0.8 | 8 | 65 |
| rollbacks, in memory | 33 | 66 | 1.2 | 10 | 62 |

### As strict, or stricter

| change | why |
| --- | --- |
| Torture restarts an agent that cannot read its data directory. | It is a new excuse, for what the product is right to do. It needs exit code 1, one message as the log's last words, and failing files as that host's last fault. The limit of 30 s stands. |
| Torture accepts a forgotten move that it had seen after the loss of storage. | The manual allows that forgetting. The excuse is wider by those sightings, and narrower because the loss must be in the same round. |
| A move may end as deleted after a deletion with an unknown outcome. | Every other such command has the same 60 s. |
| Torture resumes its own paused rollout, hangs up on a disk that it has written off, and has an idle guest leave a patched host. | Each ends a wait of the rig's own, and skips no check. |
| Probation lasts 10, 15 or 20 s, and not 15 or 24 s. | The product has changed, and no limit of a fault test. The unit tests still require exact times, and that a lossy path stays out. A standby that keeps relapsing now holds its guest more often. |
| The story of review 445 slows the owner's drive too. | It was run, and still shows the defect on 7da652d4. It passes on 14f354d1. |
| `fake-virsh` refuses a migration whose destination has got the VM meanwhile, and spares that domain. | The stand-in itself had ended a VM. Each must still run exactly once. It was not compared with libvirt. |
| Two tests under libvirt wait for the standbys again before the fault. | The guest still writes as the fault comes. |
| The fleet counts each slow disk's series once. | It allows a few dozen more series, but also requires that at most 20 disks have them. So their number still cannot grow with the fleet. |
| `committing.rs` copies files with their times. | It had played a rule that was a defect. `restores.rs` requires the opposite without the times. |
| The test of operators' calls leaves out the bridge's report, and the dashboard's test clicks earlier. | Every earlier call and assertion is still there. |
| `capacity.rs` trims once more, the simulation damages every byte, and the trial `security` has three more roles. | These only add. |
| The rig stops no thread that has ended, containers may configure their network, and a scenario of OpenStack waits for its own cleanup. | None concerns a judgement. |
| `scripts/test` always uses nextest, and plays OpenStack's short scenario. | It leaves out no test that nextest ran. |

## The tests that changed after 805ffc35

Date: 2027-01-09. Three readers who had written none of them found these less strict. The operator of `machines::random` is as strict as it first was.

| change | what now passes | what would restore it |
| --- | --- | --- |
| `going_back.rs` no longer removes the file `host`. | An older agent that opens a single copy of a newer format. | The next rise of the file format, after which the last release is such an agent again. |
| Three tests of bad sectors write part of a block, because a whole one is now moved. | A fault in moving a block on a real file system. The simulation and one story cover that. | Play each with whole blocks too. |
| The tests of serial numbers and of imports during an upgrade have lost their halves on version 9. | An old disk whose serial number changes, and an import that does not copy its file while versions are mixed. | Check both in `upgrades/`. |
| Acceptance tests and torture give `--from` to each successor. | A needless refusal of a migration without it. | Leave it out where no guest was fenced. |
| The stand-in's domains say that they get no overlays, and so does one test under libvirt. | A fault in the default, which one test of the controller covers. | A failover of a real VM on NBD without that note. |
| `runs.rs` writes version 9's list of guests itself. | A change in how that version left it. A story still upgrades real builds. | Have the suite play that story. |
| `delete_image` in the stories also goes on once the copy has been given up. | A deleted image that is given up without a report. | Require the move's error to name it. |
| The test of VMs in an upgrade waits for a stamp before it saves. | Nothing more: the memory must now be restored without an operator's word. | |

One reader counted the boot on one processor as a change of workload, and another did not. The writers still run on two.

A fourth reader checked the later changes.

| change | what now passes | what would restore it |
| --- | --- | --- |
| The test of a held move's figures waits for them before it shows the move. | A view that makes the figures final without the source's last report. | A test whose report is late on purpose. |
| Two tests run `host wait --safe`, after an evacuation and after a reboot. | A host that becomes safe late, and the refusal of a move to a host that was shown as up a moment before. | Wait only if the evacuation says so, with a short limit. Have the move wait for a new report. |
| The test of a damaged standby requires that its files stay. | `standby_reseeding` that never fires. | Require that alert beside a live owner. |
| Three tests waive or start the host that has no copy, as the alert names it. | A needless wait for that host. | Show why the roll call needs it. |

At loads of 200 to 800, all five mixes of torture were late to recover, and four tests of the controller failed once each. Those were `a_host_with_an_idle_process…`, `the_epoch_of_a_rebuilt_record_stays…`, `a_new_leader_gives_an_owner_that_is_connecting…` and `the_page_stays_small…`. None was traced.

## Restoring the tests that had been loosened

Date: 2027-01-09. The runs were made at loads of 50 to 380, on 32 cores.

| test | what it requires now | runs |
| --- | --- | --- |
| Nine stories of failovers in the acceptance tests | The owner fails straight after the last request. A story is played again only if its disk has stayed with the failed owner in a new epoch, and at most four times in all. | They passed three times. No story had to be played again. |
| The benchmark of failovers, and two tests under libvirt | Only a new epoch earns another wait for the standbys. | The benchmark passed four times. The other two were only compiled. |
| Five tests of `rollbacks` and `old_disks` | Each is also played with a reverted device, which keeps inodes and times. | They passed three times. No flaw was put in to see them fail. |
| The story of review 445 | With `alone`, only the standby is slow. It may stay out only if the guest does not wait and an alert fires, and must be back 30 s after its repair. | It fails on 7da652d4, and passes now. |
| The story of compaction | With `orders`, 6,000 orders must fit 16 MiB, and the history of the first thousand must be gone. A quota alone cannot tell: the uncompacted store of 7da652d4 took 6.3 MB, and today's compacted one takes 9.4 MB. | It fails on 7da652d4, and passes now. |
| The mutant `successor-without-tail` | A copy must differ. | Seven such breaches were reported. |
| The benchmarks' ledger | An image may be late by one second in which its drive takes writes. | No second look was needed in six runs. |
| The trial `limping` | `drive_slow` must end after each of three relapses. Stalls that were not judged are counted. | It passed once. |
| `promise_check.py` | An unflushed write may be lost only if a host lost power that had the disk or a replica. | Two runs passed, in which one lost write was judged. |
| Torture: a move that makes way for a standby | The disk had a standby that was not yet at home, and the move went to its host or its home. A standby that changed between two views still excuses it. | See below. |
| Torture: a return's move | Its order must be one that `evacuation return` printed, unless such a command had an unknown outcome. | |
| Torture: the end of a successor | Only a detach of its own host, or of one that may have had the holder, excuses that. | |
| Torture: a VM's disk that is made again | A fault must have struck the registry. | |

With those checks, six runs of four mixes passed, with 704 faults. A seventh reported a disk that answered no request for over 20 s after a handoff. Its build had the deadlock of checked reads, which is the likely cause, but no stacks were taken.
Three of torture's excuses are unchanged, because each is as wide as the product's documented rule: a forgotten move, a deletion with an unknown outcome, and an agent that cannot read its directory.

### Not restored in the suite

| test | why |
| --- | --- |
| The registry's syncs in torture | `--slow-registry` slows them, as a recorded fault. One run with it passed, which is too few to put it into the suite. The tiny fleet and the controller's tests are still in memory. |
| `calm`, `mending`, `waiting_moves` and one test of standbys | They passed three times on devices in memory whose flushes take 2 ms. But such a device is served by the test's own process, and the product is right to react if that stalls. |
| Slowness with simulated drives or namespaces | With the judging on, 42 acceptance tests and one run of torture passed. But a loop device on a shared drive really limps at times, and a right verdict would then fail a test that allows no alert. |

### A second reading

| change | verdict |
| --- | --- |
| Tests of verifying, scrubbing and backups plant damage that keeps its checksum. | As strict about comparisons, but plain damage was then played with no scrub and no backup chain. Both have a test now. The first showed that `copy_differs` outlasted a repair, and that the disk was then not scrubbed again. |
| `comparison_overwrites_the_only_good_copy.py` runs without checksums. | **Looser, and mended.** `unnoticed` plays two of its three cases with them. |
| `fenced_guest_reboots.py` plugs a relabelled disk in only as an old device. | **Looser, and mended.** It is played as a new device too. |
| `guests.rs` in `crates/ownership` | It follows a new rule, by which a new device gets an unplugged disk whatever its label. A hypervisor that only the record has named is refused a new device only after a first refusal. |
| The Prometheus rule reads the controller's verdict on lag. | **Looser, and mended.** Its test had lost the threshold. A test of the controller now tries 4 s and 6 s. |
| The story of an old overlay | **Looser, and mended.** Any refusal of the start passed, and the controllers always knew of the snapshot. `cut-off` keeps it from them. |
| Torture ignores a `disk_waiting` alert that the leader has not checked. | **Looser, and mended.** Such an alert could have outlasted a recovery for good. |
| The test of a kept standby's lag, and `outlets.rs` | The first is stricter, and the second only changes its set-up. |
| The light agents' address, and `--no-reboot` | As strict. That flag names what was the default. |
| The story of saved memory no longer leaves by `vm move`. | As strict as it can be, because that move is now refused. |
| `failed_flush_shows_old_blocks_elsewhere.py` | It adds a check of a flushed write. Its fault no longer meets the first write to a region. |
| The stories of lost replies migrate without encryption. | They make the fault that they always made. None of them plays it with the tunnel, which is now the default. |

### After the checksums

| change | verdict |
| --- | --- |
| Ten stories of comparisons plant damage that keeps its checksum. | As strict. Five were played on 7da652d4, and still show their defects. |
| `bad_sector_counts_as_many_different_blocks.py` accepts that the sector has been mended. | **Looser, and not restored.** If a comparison always mends it, no count of differing bytes is tested. |
| The trial `upgrades` imports in place with 14f354d1. | **Looser, and not restored.** It no longer checks that a new feature is refused before `upgrade finish`, nor that a conversion ends. The acceptance tests check the second. |
| The test of the advice to waive a host follows the advice to force a start too. | As strict for files that were copied in use, which now wait for an operator. It no longer shows that a waiver alone starts a disk. |
| The trial `storage` still plants plain damage on a standby. | It returns early, so P54 and P55 are not judged from outside. |
