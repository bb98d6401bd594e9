# QEMU 7.2 hangs a guest whose agent has restarted while it was paused

Date: 2027-01-06. Finding: review 430. Status: open. Found by a developer who was checking the fault tests of session 2, in session 3.

## How it shows

A VM is paused, its agent restarts, and the VM is resumed. Its guest completes no further write. The fix of [libvirt 21](libvirt-21-old-qemu-and-libvirt.md) added an alert, and its scenario
was changed to accept that alert. The hang was then in no list. `old_qemu::a_paused_vm_outlives_a_restart_of_its_agent` again requires that the guest goes on, and is expected to fail with Debian 12's own QEMU.

## Why it is open

That QEMU opens the socket again, and negotiates nothing on it. When the VM is resumed, it starts its rings as if it had the old connection. The agent refuses that with `inactive protocol operation: 4096`,
because the inflight region has not been agreed on, and QEMU's next connection stays mute. A migration of the resumed VM was tried, and crashed it. QEMU 10 has no such fault.

## What was tried

In session 4 the server was made to begin each connection as if the protocol features that it always offers had been agreed on. This was run against QEMU 7.2.

| the server | the guest after its VM was resumed |
| --- | --- |
| offered `CONFIGURE_MEM_SLOTS`, as it does now | still hung. QEMU did not send its memory regions again, so its rings were `not in shared memory`. |
| did not offer that | went on writing. But it hung at the next restart of the agent, although it was running then. |

Neither was kept. The second only puts the hang off, to a restart that nobody would connect with it. It also limits every guest of every QEMU to eight memory regions, because the server must
choose its features before it can know the hypervisor's version. Only QEMU can set the new connection up properly.

So the hang stays, and it is not silent: `vm_stuck` names the guest after 15 s, while a migration can still save it.

## Why that QEMU is not refused

This was judged from the code, and no refusal was built. Tidewater is asked neither before a pause nor before its agent is killed, so it could only refuse the boot. That leaves NBD, but Debian 12's own libvirt cannot tell QEMU to reconnect to it, so every guest would then get errors at each restart of its agent.
The refusal would therefore end a supported platform, or make it worse.
