# Under libvirt, memory carries the names of its runs

Date: 2027-01-08. Status: in force. It applies [handover](handover.md) to libvirt, and replaces the verdict of [machines](machines.md).

## The problem

libvirt calls the hook's `prepare` in the same way for a boot, a migration and a restore, and shows it only XML. The controller guessed which it was, from whether the last report had the domain running. It guessed whether
saved memory was still good from notes in the VM's entry, and let a migrated guest take its disks by writing, after a survey of its source.

Six open defects came from those guesses: review 650, 780, 781, 784, 814 and 815. A seventh needed no fault at all. `virsh save`, `start`, `destroy` and `restore` took a guest's synced files from version 1467 back to 1440.

## The decision

- A *stamp* in the running domain's metadata names its run of each disk. libvirt saves and migrates it with the memory.
- The hook's `migrate` and `restore` calls make successors and return the XML with their stamp. A note in the run directory lets `prepare` recognise that stamp, and anything else is a boot.
- The source's hook hands over at `release` with the reason `migrated`. A restore hands over at `started`. A handover that gets no answer in 2 s is left in a file for the service.
- The source's service is still asked. Its answer, from `domstate` or the log, hands over if the hook has not, and otherwise ends the successors.
- A guest is wherever its disks are. The verdict only tidies up after that.

| question | options | choice |
| --- | --- | --- |
| Who stamps a boot? | A child of the hook, and the service for what that misses. Or the service alone. | The service alone. It is needed anyway for adoptions, plugged disks and guests from before the upgrade. The price is that a guest which is booted and saved while the service is down has no stamp. |
| Which run does it stamp? | The holder's, or only one of the domain's own process. | Its own. A fenced guest would otherwise get the stamp of the run that replaced it. |
| How does the source name its successor? | It cannot, because it never sees the destination's XML. | The migration's entry keeps both sides, and the source names its run. |
| Is a stamp enough to tell an arrival from a boot? | `virsh dumpxml` and `define` put one in a stored definition, and so does a transient domain's failover. | No, hence the note. |
| Is a migration live? | The registry's last report, or a fresh survey of the source. | A survey. If the source is silent, a run that has ended shows that it is offline. A wrong answer only fails the migration. |
| What does an offline migration attach? | Nothing, or a successor without a stamp. | A successor. With nothing, the definition of a domain on NBD would name a dead export, and its first start would fail. |
| What about memory from before the upgrade? | Accept it by the old notes, or refuse it. | It is refused and kept, and an operator may vouch for it. The old notes pass the very case that lost data. |
| What about a snapshot's memory, whose stamp is the same as the later state's? | Note the runs that ended badly, or those that ended with `saved`. | The second, because a host that crashes notes nothing. So memory is restored only on the host that saved it, as before. |
| What does an evacuation do during an upgrade? | Fail, or wait. | It copies the disks, waits, and names `upgrade finish`. |

A boot also ends the run of a client on TCP. The agent cannot tell such clients apart, but libvirt runs only one for each domain.

## What was run

Real guests boot from their disks in all four pairings of SeaBIOS and OVMF with vhost-user and NBD. Each is migrated by hand with no service running, saved and restored around a killed agent, a truncated file and stopped controllers,
and evacuated while both agents are killed. Second boots are tried at each step. A pair of guests takes about 85 s on a busy machine. Three more guests go through an upgrade from 14f354d1.

With the comparison of stamps and the check for a save taken out, nine tests in `saved_memory.rs` fail.

## What it costs

- If the last reply is lost, the source is always kept. Before, a new guest that had written was. After a plain `virsh migrate`, its network peers may thus see the VM go back by those seconds.
- QEMU reads qcow2 or LUKS before it loads memory, so such a restore hands over first, and a failed load uses the memory up.
- An offline migration by hand that leaves its source defined shows as migrating for 30 s, because libvirt has no job to wait for. Any start or migration ends that at once.
- A guest on TCP has no process in the record, so only its host's survey protects it from another VM's offline migration. Such a migration is refused while that service is silent.

## Wrong guesses

- **That the service could keep naming a host's newest attachment in the stored definition.** After a failed restore that is the successor, which the next boot ends. A new test found that the boot then failed once.
- **That a stamp could be made from the disks with the VM's label.** A disk that is plugged in may have another VM's label, or none.
- **That an adoption was unaffected.** It flushed its copy on a connection of its own, which would have been a run. It now uses the plain export.
- **That a field could simply be dropped from the VM's entry.** A controller stops at an entry that it cannot read whole.

## Tests that were replaced

| test | old check | new check |
| --- | --- | --- |
| `if_the_last_reply_is_lost_…` | The guest that has written is kept. | The source is kept, and the new guest's write fails. |
| `a_migrated_guest_takes_all_its_disks_with_its_first_write` | One write takes both disks, and the old guest is fenced. | Both disks wait at the switch, both are handed over together, and the old guest is fenced from both. |
| `a_guest_that_has_lost_one_disk_takes_no_other` | A read and the source's write cost it one disk, and its write to the other fails. | `--force` costs it one disk. Its write to the other fails, and the VM boots anew with the source's last write. |
| Six tests in `arrivals.rs` | The owner's log shows nine refused takeovers. | A read on each disk gets no answer for a second. |
| Two of those | `disk attach --force` on the destination is refused. | It succeeds and fences the new guest, and so does `disk detach --force` of the source. Without the flag both are refused. |
| `an_idle_source_without_a_connection_may_write_…` | The source writes after a timer has passed. | There is no timer. The source writes while the new guest has a read waiting. |
| `a_vm_that_is_shut_off_takes_no_disk_from_a_guest_that_has_yet_to_reconnect` | The idle guest is on TCP. | It is a process on the Unix socket. |
| `a_vm_whose_migration_ends_after_its_destinations_failover_…` | A second failover restarts the VM on its source. | It restarts there by itself. |
| The two tests of a boot after an offline migration in `namesakes.rs` | The boot is kept, and the lineage bars old memory. | The boot is kept, and the old attachment is fenced. |
| `a_machine_that_was_shut_off_unseen_leaves_a_disk_…` | The machine moves, and the other guest keeps the disk. | The migration ends, and the other guest keeps the disk. |
| `two_guests_do_not_write_one_disk_each` | The new guest writes one disk, and is kept with both. | It writes neither, and the source is kept with both. |
| Three scenarios of adoptions | A tool uses the attachment beside QEMU. | It reads the plain export, or writes through a new attachment. |

A second reader compared each of these with its old form. They are as strict under the new rules, with two exceptions.

- `a_vm_that_is_shut_off_takes_no_disk_…` no longer covered a guest on TCP, because the product no longer protected it. That brought review 775 back for TCP alone, as [review 993](bugs/review-990-starts-that-hang-on-a-destination.md), whose fix has a test on TCP again.
- `a_machine_that_was_shut_off_unseen_…` no longer says where the machine ends. Its check of the other guest's disk is the same.
