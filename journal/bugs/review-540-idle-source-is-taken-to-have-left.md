# An idle VM on NBD was fenced by its own migration

Date: 2027-01-06. Finding: review 540. Status: fixed. Found by a tester of the fix of review 476, in session 3.

## How it showed

A VM on NBD was idle when its agent restarted. It was moved 40 s later, and wrote while its memory was being sent. `vm move` exited 0, and every request on the new host failed. No flushed write was lost.

## Cause

[A newcomer counts as having read](ownership-18-second-boot-beside-an-idle-guest.md) once the old host has had no guest for 15 s. But [QEMU reconnects only when it has a request](review-476-idle-guest-is-forgotten.md).
The source's write was therefore taken for a second boot's, which outdates the newcomer.

## Fix

A host does not count as vacant while it has the VM's machine, unless its libvirt service reports that the domain is not active (`may_have_domain` in `decide/second_boots.rs`). The hook refuses a second boot there.

## Test

`an_idle_source_without_a_connection_may_write_during_its_migration` in `machines/arrivals.rs`. It failed without the fix.

## Cost

None for VMs that libvirt starts.

## What stays open (review 544)

Without libvirt the agents cannot tell two histories apart. In both, a guest has no connection after its agent's restart, a hypervisor connects on the new host, and some time later a client on the old host connects and writes.
That client is either the source, or a second boot after a migration that has ended. A source without a connection says no goodbye, and NBD gives a client no name.

Counting an absent guest as present would let the second boot and the migrated VM both write, at any later time, which corrupts the file system. The present rule costs the VM its memory, and keeps its disk sound. So it stays.

This argument was checked again in session 4. It holds for a client on TCP, as in the story. Three ways around it were considered, and none was built.

| idea | why it is no fix |
| --- | --- |
| Take a client whose first request is a write for the source, because a boot reads first. | A source may read first too. And a second boot that does write first would then corrupt the file system. |
| Refuse `disk attach --migrating` while the source is known to be absent. | An idle VM, which migrates safely today, could not be evacuated. The agent may also restart after that command. |
| Know the hypervisor by its process, which a Unix socket reveals. | TCP reveals none. On a Unix socket it would tell the two histories apart, unless a proxy holds the connection, so there the argument does not show that no fix is possible. The agent would have to store each guest's process across its restarts. |
