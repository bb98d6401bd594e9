# A restored registry restarted a VM again

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

The registry was backed up while a failover's restart waited. The VM then started, gained a disk and was saved. After `registry restore`, the service overwrote its definition, deleted its memory and booted it.

## Cause

The task assumed that a domain which was shut off had not run since the order. Each new try also deleted saved memory, so a save just after an operator's start lost it without any restore.

## Fix

The host durably notes that a restart has defined its domain, and that it is done. It also compares its last saved memory with the disks' latest runs, and leaves a domain alone whose memory is still good.
A restart whose disks are elsewhere is no longer sent at all. A VM that returns to the host where it last ran keeps that host's definition.

Dropping a restart once its attachment has had a run was rejected, because a start that fails may begin a run too.

## Test

`a_failover_of_a_vm_that_has_restarted_since` in `machines/restored_registry.rs`.

## Cost

The orders have one more optional field.
