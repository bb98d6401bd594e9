# Starts that hung on a migration's destination

Date: 2027-01-08. Findings: review 990 to 993. Status: 990, 992 and 993 are fixed, and 991 is open. A tester found them with real VMs under libvirt 11.3.

QEMU waits for ever for a vhost-user socket that does not exist, and libvirt answers no question about that domain's definition meanwhile. The host's service then finishes no survey,
so it stamps no guest and ends no migration until somebody destroys that domain. Reviews 990 and 992 both led there.

## Review 990: a boot was taken for an arrival

libvirt lets `virsh migrate --offline` copy the definition of a running domain. The hook sees a source that runs, so it makes successors, stamps the XML and notes an arrival. libvirt stores that XML, and never calls `prepare`.
The next boot there matched the note. At once, it was admitted beside the running VM, and either hung or ran with no disk. Later, it was refused once. It never wrote.

| option | assessment |
| --- | --- |
| Admit it as a boot once its successors have ended. | That misses the boot that comes at once. |
| Refuse an arrival that loads no memory, in `started`. | QEMU hangs before that call. |
| Let the note expire, or have the service remove it. | The first is a timer, and the second races with the next migration. |
| **A stamp that the stored definition has is no arrival's.** | This was chosen. A real arrival's attachment is new, so no definition can name it yet. |

`a_second_boot_is_refused_and_leaves_libvirt_and_the_first_vm_working` in `lab/hypervisors` now tries that boot. The stand-in for libvirt has no such files, so it cannot.

## Review 992: the socket went before QEMU came

The source's word that its guest has not migrated detached the destination at once. If `virsh migrate` is killed, that word comes within about 0.3 s, whereas the destination goes on starting QEMU.
With a fast start, 22 kills at different moments all missed the gap. With a hook that takes 5 s, the first one hit it.

The word now only ends the successor, and the verdict detaches its host. The agent hangs up on the late QEMU, which gives up. A destination whose service is silent is still detached without its answer.
The test is `the_destination_of_a_failed_migration_keeps_its_socket_until_its_libvirt_has_answered` in `machines/arrivals.rs`.

## Review 991: an idle guest on NBD has no stamp after the upgrade

QEMU reconnects only for a request, so such a disk has no run to stamp. The memory is refused and kept, and an operator can vouch for it.

Stamping the count 0 looked like the fix, but the save itself flushes, and so begins run 1. Stamping 1 in advance is unsafe: if the save does not connect, a tool that opens the socket later gets that very name.
A fix must either make QEMU connect, which needs its monitor, or tell the controller which process was saved. It can happen once in a VM's life, so it was left open.

## Review 993: an offline migration fences an idle guest on TCP

The test of review 775 had been moved from TCP to the Unix socket. With real VMs on TCP that defect was back, because the agent no longer keeps a list of its idle guests. The other VM's disk stopped working, and no synced file was at risk.

The record still has that guest's run, but nothing ends a run on TCP when its domain stops.

| option | assessment |
| --- | --- |
| Refuse the migration while the holder has a run on TCP. | That holds up every VM on TCP that is shut off. |
| Refuse it only if some other domain runs there, as review 775's fix did. | On a host that is in use, that is the same. |
| Have the hook's `release` end the runs in its stamp. | That needs a new request, and a missed call or a late stamp leaves a run for ever. |
| **The survey names the attachments that active domains really have on NBD.** | This was chosen. It is one optional field, `on_nbd`, and stores nothing. |

`has_guest` now counts a domain that has the holder's export, so the admission, the verdict and a boot on another host all follow the one rule. The attachment's number is compared, so a domain that has been fenced holds nothing up.
The service reads a running domain's XML when it reads the definition, and whenever libvirt's status file has changed, as it does for a plugged disk. That is one more `virsh` for each survey.

If the source's service does not report, nobody can tell, so a holder with a run on TCP has the offline migration refused. The refusal names the service and `disk detach`.

Two gaps remain. A service of version 9 names no attachments, so its host is protected only once that service has been upgraded. And a guest that has not connected since its agent's upgrade has no run, so it is protected only while the service reports.

The test is `a_vm_that_is_shut_off_takes_no_disk_from_an_idle_guest_on_tcp` in `machines/arrivals.rs`. Without the fix, its migration is admitted. It also checks the silent service, and that the migration is admitted once the other VM has stopped.

## What else was run

- Saves, restores, resets, migrations there and back, transient and adopted VMs, plugged disks, both protocols in one VM, and a snapshot's memory.
- libvirt-guests and autostart across the reboot of one host and of all three, and saved memory across a reset.
- The Debian package's upgrade under running, paused, adopted and saved VMs.
- 201 saves, migrations and moves of three VMs at a time, each beside a kill of libvirtd, the service, an agent or all controllers. No guest saw an error or booted anew.
  Three times libvirtd died in a save, and the memory then needed the operator's word, as the manual now says.

Two leads were left. A `virsh define` and a stop at once, within seconds of a restore on NBD, set a false mark of a bypass. And a definition that keeps an old stamp makes review 783's refusal say that the disk has been used.
