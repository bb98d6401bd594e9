# `virsh suspend`, `managedsave` or a snapshot just after `virsh migrate` hangs the VM for good

Date: 2027-01-06. Finding: review 482. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

A script migrated a busy VM and gave one of those commands on the new host. The command and the guest hung until the domain was destroyed.

## Cause

The command held libvirt's lock on the domain while QEMU waited for the guest's first write. That write waited for the migration's verdict, and the verdict for the destination's
service, whose `domjobinfo` waited for the lock.

## Fix

A migration that an operator has begun counts as confirmed once its source says that libvirt has ended the guest because it succeeded. An ordered one already did when `virsh migrate` exited 0.
The first write then needs no answer from its own host.

## Test

`machines::arrivals::a_guest_writes_although_a_command_that_waits_for_it_holds_its_domain`.

## Cost

None.
