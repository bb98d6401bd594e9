# A guest wrote from its old cache after a second hypervisor had used its socket

Date: 2027-01-06. Finding: review 646. Status: fixed. Found by a tester of the clients and connectors, in session 4.

## How it showed

A VM was started twice on one host, without libvirt. The second QEMU waited, as documented. The agent restarted, and the second QEMU was the first to connect again. It booted and wrote. When it was ended, the first
guest went on with no error and no alert, and overwrote those writes.

## Cause

Both guests use one attachment and one write session, and nothing else was checked when a hypervisor reconnected.

## Fix

A guest is known by the file of its inflight region. The agent lists each socket's guests, and a successful write outdates all the others. An outdated guest that reconnects gets errors until it reboots.
The list is stored beside the socket, in the background. A guest that it lacks goes on, so neither a full or hung file system nor a run of an older agent gives a sound guest errors.
In those cases a further restart of the agent can forget that a guest is outdated.

## Test

`a_guest_gets_errors_if_another_has_written_while_it_was_not_connected` in the tests of `vhost`, which was seen to fail without the fix, and the test in `export/socket_guests.rs`.

## Cost

There is one more small file for each attached disk, which is rewritten a few times at each boot and is never synced.
