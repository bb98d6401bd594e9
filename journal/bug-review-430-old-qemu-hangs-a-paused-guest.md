# QEMU 7.2 hangs a guest whose agent has restarted while it was paused

Date: 2027-01-06. Finding: review 430. Status: open. Found by a developer who was checking the fault tests of session 2, in session 3.

## How it shows

A VM is paused, its agent restarts, and the VM is resumed. Its guest completes no further write. The fix of [libvirt 21](bug-libvirt-21-old-qemu-and-libvirt.md) added an alert, and its scenario
was changed to accept that alert. The hang was then in no list. `old_qemu::a_paused_vm_outlives_a_restart_of_its_agent` again requires that the guest goes on, and is expected to fail with Debian 12's own QEMU.

## Why it is open

That QEMU opens the socket again, and negotiates nothing on it. When the VM is resumed, it starts its rings as if it had the old connection. The agent refuses that with `inactive protocol operation: 4096`,
because the inflight region has not been agreed on, and QEMU's next connection stays mute. A migration of the resumed VM was tried, and crashed it. QEMU 10 has no such fault.

One fix has not been tried: a connection could begin with the protocol features that the agent always offers. QEMU may then leave out the memory regions that it had sent before, unless
`CONFIGURE_MEM_SLOTS` is withdrawn, and it may still not survive a second restart.
