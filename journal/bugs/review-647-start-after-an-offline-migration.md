# A VM that was started just after an offline migration was destroyed

Date: 2027-01-06. Finding: review 647. Status: fixed. Found by a tester of the clients and connectors, in session 4.

## How it showed

`virsh migrate --offline` and `virsh start` on the destination both exited 0. Two seconds later the domain was destroyed and undefined, and the VM was shut off on its old host.

## Cause

The hook cannot tell a boot from the start of a migration's hypervisor. The source did not say that a migration had ended its guest, so the verdict took the new guest's memory for outdated.

## Fix

The destination's service says whether its hypervisor was started without `-incoming`. Such a guest has no memory from the source, and is kept if the source has none running. It is still given up if it is a second boot,
or if the source has saved memory. Making the hook wait for the verdict would not do, because libvirt answers no question while a hook runs.

## Test

`a_boot_just_after_an_offline_migration_is_kept` in the controller's API tests, which was seen to fail without the fix.

## Cost

The task `Receive` has one more output, which an older controller ignores.
