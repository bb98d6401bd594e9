# The stories that played the old rules, and what replaced them

Date: 2027-01-08. [Handovers](../handover.md) ended the rules about first reads, first writes and second boots. Every story that played those had to change. This lists each old check beside its new one, so that a
second reader can judge whether it is as strict. No story was retired without a replacement. [checking-handovers](../checking-handovers.md) has the design, and what the new stories report on the last release.

The new stories are three tables in `lab/defects/handovers`, one for each harm. Each hypervisor is a process of its own. A case runs on vhost-user, on the Unix socket for NBD and over TCP, unless it says otherwise, whereas each old
story had one protocol. A request gets the time that it had before: 10 s on vhost-user and 4 s on NBD.

## Outdated memory writes (`outdated_memory_writes.py`)

The old check was that the old guest's write fails, and that the block still holds the later guest's value. That is unchanged. A fenced guest used to be migrated once, after the later guest had shut down. It is now
migrated twice: with `--from` while the later guest runs, and with no `--from` once that has shut down. It must also fail where it stayed. Saved memory is restored with `--resume`, and on vhost-user with no command too.

| defect | old story | new case | what differs |
| --- | --- | --- | --- |
| exports 2 | `exports/fenced_guest_migrates` | `fenced-idle`, `fenced-paused`, `fenced-failing` | Nothing else. |
| exports 3 | `exports/fenced_guest_takes_new_attachment`, `exports/migrated_guest_survives_forced_start` | `attached-again`, `forced-start` | After a forced start any read is a defect, and not only one of the old value. The write must fail too. |
| review 181 | `guest_fenced_after_migration_revives` | `fenced-after-handover`, `fenced-before-handover` | The guest used to prove its arrival by a read. It is now given up on either side of the handover. |
| review 183 | `restore_revives_fenced_guest` | `fenced-before-a-restore`, `fenced-before-a-loss` | Nothing else. |
| review 184 | `saved_guest_writes_namesake_disk` | `namesake-saved`, `namesake-paused` | Nothing else. |
| review 189 | `detached_guest_revives_past_a_leftover` | `detached` | The detach of a dead host needs `--force` now. |
| review 262 | `guest_fenced_while_it_migrates_revives` | `fenced-while-migrating` | A second boot can no longer take the disk by writing, so it takes it with `--force`. `abandoned` below has the boot without that. |
| review 434 | `saved_guest_has_a_namesakes_mark` | `many-namesakes` | It looked for two equal marks among 400 disks. It now looks for two equal names of runs, and also tries old memory on every one of the disks. |
| review 570 | `running_guest_has_a_namesakes_mark` | `many-attachments` | It looked for an equal mark among 200 attachments. It now tries the old memory on each. |
| review 645 | none without libvirt | `later-boot`, `round-trip`, `restored-twice`, `failed-restore` | These are finding 1 and review 650, 814 and 815 for plain QEMU. |
| review 752 | see below | `boot-before-a-restore`, `boot-before-a-loss`, `boot-before-a-failover` | These are new. The registry forgets a run, where it used to forget a second boot. |
| ownership 18 | see below | `source-runs-on`, `late-handover` | These are new. |

## A second boot writes (`second_boot_writes.py`)

The old check was mostly that the two guests have not *both* written, so either was allowed to lose. Now the second boot must neither read nor write, nothing of it may land, and the real VM must write afterwards.
On the old host the second boot comes both before the handover and after it. **Over TCP it comes only after it,** because two clients of one export cannot be told apart. That remainder belongs to the limit history 1.

| defect | old story | new case | what differs |
| --- | --- | --- | --- |
| ownership 18, 18a, 18b | `ownership/second_boot_beside_an_idle_guest`, with `idle`, `soon restart`, nothing, `soon` | `on-the-successor`, `old-host-restart`, `old-host-late`, `old-host` | The waits of 1 s and 25 s are kept. |
| review 261, 265, 541 | `second_boot_beside_an_idle_vhost_guest` | `old-host-idle`, `old-host-paused`, `old-host-silent`, `old-host-paused-restart`, `old-host-wiped` | Its variant `late` is `first-use` below. |
| review 362 | `arrival_is_forgotten_at_a_restart` | `old-host-unheard` | Nothing else. |
| review 750, 751 | `second_boot_with_three_attachments` | `third-earlier`, `third-later`, `abandoned-late`, `abandoned` | The boot is tried on both other hosts. A later successor would end the real one, so it is made after the handover. The waits of 1 s, 25 s and 45 s are kept. |
| review 182, 260 | `second_boot_migrates_and_writes`, `second_boot_migrates_before_the_write` | `migrates-after-a-write`, `migrates-before-a-write`, `migrates-and-is-detached` | The second boot's read used to succeed, and must not now. Its migration names its source. A guest always arrives paused, so `paused` needs no case. |
| review 752 | `restore_forgets_a_second_boot` | `restore`, `restore-between`, `restore-older`, `restore-restart` | The backup lacks none, one or both of the handovers. The second boot writes for 20 s as the registry returns, and again once it is settled, where it wrote once for up to 60 s. |
| review 646, 782 | kept, see below | `beside-a-running-vm`, `beside-a-paused-vm` | These add NBD, and are not played over TCP. |

## A sound VM is fenced (`sound_vm_is_fenced.py`)

The old check was that the VM's write succeeds. Now it must also be on the disk. Each migration has gained its handover.

| defect | old story | new case |
| --- | --- | --- |
| ownership 17 | `ownership/force_fences_the_hosts_own_guest` | `forced-on-its-host` |
| review 257 | `guest_of_deleted_namesake_fences_migration` | `namesakes-guest` |
| review 265, 610 | `second_boot_beside_an_idle_vhost_guest late`, `first_boot_is_taken_for_a_second` | `first-use`, `first-use-wiped`, `first-use-restart` |
| review 266 | `repeated_attach_bars_a_paused_vm` | `attached-again`, which repeats the handover too |
| review 361 | `idle_vm_is_barred_when_its_old_host_is_detached` | `detached-abandoned`, `detached-running`, `detached-back` |
| review 363 | `idle_vm_cannot_be_paused_without_a_controller` | `no-controller`, in which the VM must also write afterwards |
| review 544 | `idle_nbd_source_is_taken_to_have_left_without_libvirt` | `idle-source` |
| review 600, 754, 755 | `stray_start_fences_a_sound_migration`, `stray_start_bars_a_paused_vm`, `stray_start_on_the_first_host` | `stray-abandoned`, `stray-paused`, `stray-first-host` |
| ownership 18, review 782 | none | `migration-fails`, `saved-and-restored` |

## Stories that were changed in place

| defect | story | old check | new check |
| --- | --- | --- | --- |
| review 646 | `waiting_hypervisor_takes_the_socket_at_a_restart` | The number on the disk never falls. The second QEMU had to be waiting. | The same, and the first guest goes on counting. A second QEMU that has ended is started again. |
| review 782 | `paused_guest_misses_a_second_hypervisors_writes` | The second QEMU had to write, and the number must not fall afterwards. | The second QEMU must not write. The number never falls, and the restored guest goes on counting. |
| review 103, 433 | `history/dead_guests_write_is_sent_again` | The link had to break five times, and the write must not land. | The agent disconnects the guest at the fourth break, so `five` goes on from there. `four` is new, and holds the last write that is ever sent. |
| history 8 | `history/late_write_fences_migrated_guest` | The migrated VM writes. | The same, and the late write does not land after the VM's read. |
| history 9 | `history/migrated_guest_freezes_without_controller` | The first write has no answer for 40 s. | The same. It must succeed once a controller and the handover have come. |
| review 53 | `upgrades/guest_paused_without_lineage_migrates` | The fenced guest's write fails after one migration. | The same after two tries, as in the first table. |
| review 185 | `saved_guest_survives_waiver` | The resumed guest gets errors. | The same, or its connection is refused. `--resume` must be refused too. |
| review 264, 360 | `example_resumes_an_abandoned_copy`, `example_resumes_the_older_of_two_copies` | The script lost its ssh as it resumed the new copy. The outdated copy must never run. | That is now after the handover, when the copy is the rightful one. So the script fails at the handover. The check is the same. |
| review 476, 774 | `idle_nbd_guest_is_forgotten_*` | The host is not called safe. | The same, and also on the Unix socket. |
| exports 6 | `exports/hostile_guest_stops_neighbours` | No neighbour waits for 5 s. | The same. The guest forges its list in the ring's new layout. |
| exports 7 | `exports/dead_hypervisor_blocks_its_successor` | The next hypervisor gets an answer. | The same. The dead one's process now ends, and a refusal is a defect too. |
| exports 15, suspicions 24, ownership 5 | `migration_after_epoch_jump_gets_errors`, `paused_vm_never_hears_of_growth`, `restore_lets_plain_exports_write` | | They use `--successor`, and the first two hand over. The checks are the same. |

## Torture and the trials

| old check | new check |
| --- | --- |
| `SecondBootServed`: a newcomer does not write if the other guest wrote after its first read. | `SuccessorServed`: a successor neither writes nor reads beyond 4 KiB before a handover to its host has begun. |
| A newcomer's acknowledged write proves the old guest's fence. | So does its read, and so does `disk handover` exiting 0. |
| `WronglyFenced` was excused by a newcomer's write, by a write after its read, by a new boot after a goodbye, and by a vacancy of 15 s. The third hid review 600. | No request and no absence excuses it. A holder ends by a command that names its host, by `--force`, or by a handover to a later successor. |
| A newcomer outlived later attaches and other hosts' detaches. | A successor may end at any later attach or detach, until it is proved to hold the disk. This follows the product, which allows one successor and ends it with its holder. |
| A guest waits for 20 s, and more than 10 s is a stall. | The same from the handover on. Before it, a successor's guest gives up after 1 s and connects again. |
| The trial `migration`: the old attachment does not write after the migrated guest has. | It does not write before the handover through a second process, nor after it through any. The successor does not read before it. |
| The trial `second_boot`: it reads, and cannot write. | It can do neither, also once the holder is detached. |

## A second reader's verdict

The reader had written none of this. They read torture's changes, the stories that were changed in place for history 8 and 9 and for review 103, 264, 360 and 433, and the judgements that the three tables share. They did not compare
each case of those tables with its old story.

| change | verdict |
| --- | --- |
| A successor's guest gives up after 1 s. | Sound. The request stays in the history as abandoned, so it must not land before a handover, and one that is open when the handover exits 0 gets the full wait. Torture does not see a successor hang after it has been ended, or after a handover of unknown outcome. `handovers.rs` in `lab/acceptance` checks the first. |
| A successor may end at any later attach or detach. | Too wide, and narrowed. An attach with no flag is refused on every other host, so it now excuses nothing there. Any detach still does, because the history does not always show who the holder was. |
| Review 264 and 360 fail at the handover. | As strict, since only that fault still leaves an outdated copy. But their old fault was then played nowhere, and it showed [review 980](review-264-example-resumes-an-abandoned-copy.md#the-same-fault-after-a-handover-review-980). It has a story again. |
| The story of review 103 and 433 may go on after three breaks. | As strict. With `five` the agent has dropped the write before the guest dies, so `four` is the case that tests the probe. |
| History 8 and 9 | Stricter. |

## A third reader's verdict

The 27 deleted stories were read beside their cases, and torture's `attachments.rs` and `fences.rs` beside their old versions.

- **One replacement was less strict.** The old stories migrated the fenced guest with no source named, while the later guest's process still lived. Neither new try did both, and that hid [review 960](review-960-fenced-memory-passes-for-the-holders.md).
  On vhost-user, `evacuate` now makes that try too, and so does the story of review 53. The unit test `a_fence_follows_a_guest_that_is_idle_or_paused_or_whose_server_is_dead` had been dropped for the same reason, and has a successor again.
- The other cases are as strict or stricter. The second boot on the old host before the handover is no longer played over TCP, which is now the limit review 965.
- Torture's check is stricter than the old one, apart from the early end of a successor that is judged above.
- The replacements in [handover.md](../handover.md#tests-that-were-replaced) keep every check whose subject still exists. They were compared by name and by that table, and the two models were not read.
