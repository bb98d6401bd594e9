# A VM stayed off, with no alert, after its host had rebooted

Date: 2027-01-09. Status: fixed. Found by independent testing of whole VMs under libvirt.

## How it showed

In one story the host came back without its agent, and its failover only defined the VM. In another it crashed just after a move, before the VM had its mark for autostart.

## Cause

A report could not tell a guest that had ended with its host from one that an operator had stopped.

## Fix

The hook notes each hypervisor in two files, of which one outlasts a reboot. The service reports the guests that were interrupted, and the boots that were put off. Such a VM still counts as running if it is marked for autostart,
or while its agent is down. A domain that gets its mark late is started then. `vm_stuck` names every VM that should run and is not known to, also while its host is down.

## Test

Both tests in `machines/reboots.rs`.

## Cost

Each start syncs one small file. The report has two more optional fields. A host that is down raises one more alert for each VM that ran there.
