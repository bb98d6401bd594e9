# A move undid an operator's pause

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

A guest was paused with `virsh suspend` during `vm move`, and ran again on its new host.

## Cause

The source decided once, at the start, whether to resume the guest. libvirt gives a later pause the same reason as the migration's own.

## Fix

The source follows QEMU's events. QEMU counts the memory that is left, and only then stops the guest and says `pre-switchover`, all under its big lock. So a `MIGRATION_PASS` between `STOP` and that word
shows that somebody else has stopped the guest, which is then not resumed. The rule needs no clock.

The first fix watched whether the amount of memory left kept changing while the guest was paused. That took a second to see, so a pause in the last second was still undone.

## Test

The story of this name, and `vm_move_undoes_a_late_pause.py`. Both need the real libvirt.

## Cost and remainder

Each migration has one more `virsh` beside it, in place of two every 250 ms. A `virsh suspend` during the switchover itself finds the guest paused, and libvirt then does nothing and records nothing.
A pause is also undone if the source's service is down, as it is by a plain `virsh migrate`.
