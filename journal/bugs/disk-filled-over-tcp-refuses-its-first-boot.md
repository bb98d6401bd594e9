# A disk that was used over TCP before an upgrade refuses its first boot on the Unix sockets

Date: 2027-01-09. Found by independent testing of the rules about guests. Status: a proved limit.

## How it showed

`qemu-img convert` filled an attached disk over TCP under version 10. After the agent's upgrade, a boot on the Unix sockets is refused until `disk attach --new` has been run. The error says so, and so do the upgrade steps.

## Cause

Version 10 notes no goodbye.

## Why it is not fixed

Take a second history, in which the client is a guest that has been idle since a restart of the old agent. Both leave the same record, the same reports and the same files, and neither has a connection. A rule that lets the boot in would give that guest's disk to [a second boot](second-boot-takes-the-disk-of-a-guest-on-tcp.md).
Only an operator knows which it is. The libvirt service knows too, and needs no such step.

## Tests

`disk_filled_over_tcp_refuses_its_first_boot.py` is expected to fail.
