# With Debian 12's own QEMU and libvirt, a restart of an agent hung guests in silence

Date: 2027-01-05. Finding: libvirt 21. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a restart of the agent, a paused VM and one that was arriving in a migration completed no further write, with no alert. An adopted VM got I/O errors.

## Cause

QEMU 7.2 does not reconnect to vhost-user while the VM is stopped, and libvirt 9.0 drops `<reconnect>` from an NBD disk. Tidewater checked neither.

## Fix

`vm adopt` refuses libvirt before 9.2. An ordered migration of a VM on vhost-user is called off, and repeated, if the destination's agent has restarted since its hook ran.

A guest that was paused during the restart still waits, because only QEMU can make that connection. So does one whose migration ends before the agent is back, or was begun by hand.
That QEMU does open the socket again, but never sends a message on it, whereas any working hypervisor speaks first. So the agent reports a connection that has been mute for 15 s, and `vm_stuck` names
the disk and says what ends the wait. This needs no libvirt, and fires while the VM is still paused.

## Test

`machines::faults::a_migration_over_vhost_user_is_called_off_if_the_destinations_agent_restarts` in `lab/acceptance`, and
`adoption::tests::a_libvirt_that_cannot_reconnect_to_nbd_is_refused`. `second_boots::a_hypervisor_that_connects_and_sets_nothing_up_raises_an_alert` covers the alert, and was seen to fail without it.

The scenario `old_qemu::a_guest_that_waits_after_a_restart_of_its_agent_raises_an_alert` requires an alert that names the disk, a restart after which the guest finds all its files, and the end of the alert.
The hang itself is open as [review 430](review-430-old-qemu-hangs-a-paused-guest.md).

The documents used to advise a migration. With real QEMU 7.2 that crashed a guest which had been resumed. It does save one that is still paused, as `a_vm_that_is_still_paused_is_saved_by_a_migration` checks.

## Cost

Adoption needs libvirt 9.2. A migration is repeated even if its QEMU would have reconnected. The service's report gains `on_vhost_user`, the agent's report `mute_guests`, and a migration's entry `agent`.
A QEMU that takes more than 15 s to allocate its memory raises the alert until it has.

## Attempts to break it

The code was only read. The list of defects calls the part that was fixed first libvirt 21a.
