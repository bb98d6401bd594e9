# A restored registry destroyed a running VM

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

The registry was backed up while a failed host was away. Its VM later moved back there. After `registry restore`, the service destroyed and undefined that VM.

## Cause

The restored entry named the host as having a leftover. The attachments could contradict that only if every disk with the VM's label was attached there, and the VM had a spare disk.

## Fix

Two checks now stand between the entry and a removal, and either is enough.

- `holds_its_disks` asks whether the host holds the disks that its domain really has, by a survey from the registry's present generation. For a guest that runs or is saved, those are the guest's disks.
- The host remembers each removal, restart and settling that it has finished, and never repeats one. That covers a domain which has since given up all its disks.

Two more old orders were found by reading. A failover no longer restarts a VM whose disks are back on the failed host. An offline migration no longer detaches a source that has been given its disks again.

## Test

`machines/restored_registry.rs` restores a backup of each stage of a migration, a failover and a restart, once with the VM saved and once with it running.

## Cost

The report has one more optional field. A host keeps a small file for each such task.
