# A VM was forgotten if its destination failed just after a migration

Date: 2027-01-05. Finding: libvirt 20. Status: fixed. Found by the review of 7da652d4.

## How it showed

The destination of a plain `virsh migrate` lost power before the verdict. Its failover exited 0 and listed no VM. If the host returned instead, libvirt had lost the definition, and the registry deleted the last copy.

## Cause

A failover ignored a machine that was migrating to the failed host. A definition was deleted as soon as its host reported no domain, which a reinstalled host does too. libvirt does not sync its directory.

## Fix

A failover restarts a machine that was migrating to the failed host, if the source no longer runs it, and waits up to ten seconds for the source to say so. If the source loses the domain later than that, the verdict puts the
machine on the failed host, where the next failover finds it. The registry keeps a definition while the VM has disks, `vm show` says `undefined`, and `vm restart` defines the domain again. A host that has come back without
its disks keeps its machines for its failover. A migration's destination and a restart sync libvirt's directories.

## Test

`machines::restarts::a_vm_that_has_just_migrated_to_the_failed_host_is_restarted` and `a_definition_outlives_a_domain_that_libvirt_has_lost` in `lab/acceptance`.

## Cost

The failover of a VM that was migrating to the failed host may take ten seconds longer. The API's `MachineState` gains `undefined`.

## Attempts to break it

Its scenarios passed again with the other fixes to libvirt in place. The verdict on a migration that ends only after its destination's failover had no test. It holds, and a second failover restarts the VM
(`machines::restarts::a_vm_whose_migration_ends_after_its_destinations_failover_is_restarted_by_the_next`). The first one exits 0 and lists no VM, because the guest still runs on its source then.
