# A move undid an operator's pause

Date: 2027-01-09. Status: fixed but for a migration's last second. Found by independent testing of whole VMs under libvirt.

## How it showed

A guest was paused with `virsh suspend` during `vm move`, and ran again on its new host.

## Cause

The source decided once, at the start, whether to resume the guest. libvirt gives a later pause the same reason as the migration's own.

## Fix

QEMU answers no question during its last pass. So a guest that is paused while the amount of memory left keeps changing has been paused by somebody else, and is not resumed.
That takes a second to see. A pause in the last second of a migration, or while the source's service is down, is still undone.

## Test

The story of this name, which needs the real libvirt. `vm_move_undoes_a_late_pause.py` shows the remainder, and is expected to fail.
No fix for that was tried. QEMU's events might show a pause that comes before the last pass. One that comes during it finds the guest paused already.

## Cost

The source watches the amount of memory left during each migration.
