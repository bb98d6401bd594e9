# A fenced guest that rebooted took its host's next attachment

Date: 2027-01-09. Found by independent testing of the OpenStack drivers. Status: fixed.

## How it showed

A server was deleted while its nova-compute was silent, so its QEMU lived on. Its volume went to another tenant's server on the same host, which was then stopped. The deleted guest rebooted, read that tenant's data, and overwrote it.

## Cause

The vhost-user socket has one path for all attachments, and the record forgets a run when its attachment ends. So the agent took a fenced process with a new guest for a new boot. The same held for a later disk of the same name.

## Fix

Each agent [remembers its guests](../guests-that-may-still-be-there.md) until they have exited. A process that was fenced while it had the disk gets only errors on that socket. This also ends the hang of a fenced guest that reconnected beside the rightful one, which used to be turned away.

## Cost

A fenced VM needs a new hypervisor, where a reboot of its guest used to do. That includes the guests that `disk force-start` fences.
A process that an agent of version 10 had fenced already is not known to the new agent.

## Tests

`ownership/tests/guests.rs` has the rules, and `hypervisors/fenced_guest_reboots.py` plays them on real agents. The model catches `RebootAfterFence` and `UnstoredGuests`.
