# A restore that was put off became a boot

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

`virsh restore` of a VM that was marked for autostart failed while the agent was down. The service later booted the VM, so its memory was refused for good.

## Cause

The hook noted a restore just as it did a boot, and the service ran `virsh start` for both.

## Fix

The note says whether the start was to bring memory. The service repeats such a start only if libvirt keeps that memory itself.

## Test

`a_restore_that_is_put_off_does_not_become_a_boot` in `machines/saved_memory.rs`.

## Cost

The operator must repeat a `virsh restore` that was put off.
