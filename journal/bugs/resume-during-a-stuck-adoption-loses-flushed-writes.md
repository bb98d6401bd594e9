# A guest that is resumed during a stuck adoption loses its writes at its next boot

Date: 2027-01-09. Status: fixed. Found by independent testing of the clients.

## How it showed

libvirt could not store the definition after the switch, so the guest stayed paused. An operator resumed it, and after a reboot it started from its original.

## Cause

The pause was the only guard, and anybody may end a pause.

## Fix

No switch begins while libvirt's directory cannot be written. If storing fails all the same and the guest is found running, the service pauses it again, and the hook refuses a boot without the new disk.
The service looks once a second, and needs its state directory for that mark.

## Test

`a_guest_that_is_resumed_before_its_definition_is_stored_does_not_boot_from_its_original` in `crates/libvirt`.

## Cost

An adoption waits while libvirt's directory cannot be written, and the service pauses a guest that is resumed too early.
