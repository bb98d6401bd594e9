# Starts that hung on a migration's destination

Date: 2027-01-08. Findings: review 990 to 993. Status: 990 and 992 are fixed, and 991 and 993 are open. A tester found them with real VMs under libvirt 11.3.

QEMU waits for ever for a vhost-user socket that does not exist, and libvirt answers no question about that domain's definition meanwhile. The host's service then finishes no survey,
so it stamps no guest and ends no migration until somebody destroys that domain. Both fixed defects led there.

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

The test of review 775 had been moved from TCP to the Unix socket. With real VMs on TCP that defect is back, because the agent no longer keeps a list of its idle guests. The other VM's disk stops working, and no synced file is at risk.

The record still has that guest's run, but nothing ends a run on TCP when its domain stops. Refusing the migration for such a run would therefore hold up every VM on TCP that is shut off.
Either the hook's `release` must end the runs in its stamp, or the survey must name the disks that running domains really have. Both need a new request or field.

## What else was run

- Saves, restores, resets, migrations there and back, transient and adopted VMs, plugged disks, both protocols in one VM, and a snapshot's memory.
- libvirt-guests and autostart across the reboot of one host and of all three, and saved memory across a reset.
- The Debian package's upgrade under running, paused, adopted and saved VMs.
- 201 saves, migrations and moves of three VMs at a time, each beside a kill of libvirtd, the service, an agent or all controllers. No guest saw an error or booted anew.
  Three times libvirtd died in a save, and the memory then needed the operator's word, as the manual now says.

Two leads were left. A `virsh define` and a stop at once, within seconds of a restore on NBD, set a false mark of a bypass. And a definition that keeps an old stamp makes review 783's refusal say that the disk has been used.
