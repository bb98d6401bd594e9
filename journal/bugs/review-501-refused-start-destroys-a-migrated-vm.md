# A refused start on the source destroyed the guest that had just migrated

Date: 2027-01-06. Finding: review 501. Status: fixed. Found by a tester of VMs under libvirt, in session 3.

## How it showed

An idle VM was migrated with plain `virsh migrate --live`, which leaves its definition on the source. `virsh start` was run there at once, as a watchdog might. The hook refused it, as it should. But the migrated guest was then
destroyed, and the VM booted anew.

## Cause

The verdict needs libvirt's word that the source's guest has ended because the migration succeeded. A start replaces that reason with `starting up`, and then with `failed`, even if the hook refuses it. It also logs another end.

## Fix

The same as for [review 500](review-500-crash-of-libvirtd-reboots-a-migrated-vm.md): in those states the log decides, by the first end after the latest start of a hypervisor. A refused start launches none.
While the hook holds such a start, libvirt lists the domain as paused. The controller takes it for shut off if the log says that its last guest has migrated.

## Test

`a_migrated_guest_is_kept_if_a_start_is_refused_on_its_source` in `machines/arrivals.rs`, which was seen to fail without the fix. The stand-in for `virsh` now records a refused start as libvirt does.

## Cost

None beyond that of review 500.
