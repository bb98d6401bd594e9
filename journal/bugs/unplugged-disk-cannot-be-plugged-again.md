# A disk that had been unplugged gave its hypervisor only errors when it returned

Date: 2027-01-09. Found by independent testing of the rules about guests. Status: fixed.

## How it showed

A data disk went from one running VM to another, and back. It then gave only errors. So did a disk that was unplugged while its agent was down or had version 10, and was later plugged in again.

## Cause

The fix for [a fenced guest's reboot](deleted-servers-guest-takes-another-tenants-volume.md) had to tell an unplugged disk from a hang-up that a guest had caused. It asked for a hang-up that it had seen, and for the disk's old label. Both can be missing in sound use.

## Fix

The agent now looks for the plug itself. QEMU reads a disk's configuration when it makes a device, and not when it reconnects or its guest reboots. Only that read lets a hypervisor into another attachment, and never one that was seen to keep the disk beyond its fence. Labels play no part any more. See [the rules](../guests-that-may-still-be-there.md).

## Cost and remainder

Cloud Hypervisor is believed to make its devices anew at a reboot. If its guest was fenced unseen, and reboots before it has reconnected, it would pass for one that was given the disk. That was not run.

## Tests

`an_unplugged_disk_comes_back_only_as_a_new_device` is in `ownership`, and `only_a_read_of_the_configuration_before_any_ring_starts_shows_a_new_device` in `vhost`. The model catches `BelievedHangUp`. `fenced_qemu_reconnects_and_reboots.py` checks the assumption on a real QEMU.
In `fenced_guest_reboots.py` the scripted hypervisor now makes that read when it plugs a disk in, as QEMU does. So do two of its fenced ones, which must still be refused.
