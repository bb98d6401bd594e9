# With Debian 12's own QEMU and libvirt, a restart of an agent hung guests in silence

Date: 2027-01-05. Finding: libvirt 21. Status: partly fixed.

## How it showed

After a restart of the agent, a paused VM and one that was arriving in a migration completed no further write, with no alert. An adopted VM got I/O errors.

## Cause

QEMU 7.2 does not reconnect to vhost-user while the VM is stopped, and libvirt 9.0 drops `<reconnect>` from an NBD disk. Tidewater checked neither.

## Fix

`vm adopt` refuses libvirt before 9.2. An ordered migration of a VM on vhost-user is called off, and repeated, if the destination's agent has restarted since its hook ran.

A guest that was paused during the restart still waits until it is migrated or restarted, because only QEMU can make that connection. So does one whose migration ends before the agent is back, or was begun by hand.
No alert names them yet. One for a running domain without a connection to its disk was tried, and did not fire in the real case, so the agent must still count a connection there. It would have to report
the connections on which no ring has been started.

## Test

`machines::faults::a_migration_over_vhost_user_is_called_off_if_the_destinations_agent_restarts` in `lab/acceptance`, and
`adoption::tests::a_libvirt_that_cannot_reconnect_to_nbd_is_refused`. The scenario `old_qemu::a_paused_vm_outlives_a_restart_of_its_agent` still fails with QEMU 7.2.

## Cost

Adoption needs libvirt 9.2. A migration is repeated even if its QEMU would have reconnected. The service's report gains `on_vhost_user`, and a migration's entry `agent`.

## Attempts to break it

The code was only read. The list of defects calls the fixed part libvirt 21a, and keeps the paused guest open.
