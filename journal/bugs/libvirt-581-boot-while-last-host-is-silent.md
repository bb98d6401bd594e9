# An adopted VM boots without its overlay if its last domain was transient, and the libvirt service of that host is down

Date: 2027-01-06. Finding: review 581. Status: fixed. Found by a tester of the fix of [review 487](libvirt-487-transient-adopted-vm-loses-overlay.md), in session 3.

## How it showed

As in review 487, but the libvirt service on the host with the overlay was stopped before the start. The guest had synced version 77 of its files, and its boot on the old host found version 30.

## Cause

Only that service knows that the disk is bypassed. A boot waited for a silent service only if the VM's entry named its host, and a transient domain takes the entry with it as it stops.

## Fix

If the VM has no machine, the boot waits for the service of every other host to which its disks are attached, provided that the host has ever had one.

## Test

`machines::starts::a_vm_whose_domain_has_vanished_does_not_boot_while_its_last_host_cannot_be_asked`, which was seen to fail without the fix.

## Cost

The first boot of a VM fails too, while its disk is attached to another host whose libvirt service is down. `disk detach` or `disk attach --force` overrides that.
