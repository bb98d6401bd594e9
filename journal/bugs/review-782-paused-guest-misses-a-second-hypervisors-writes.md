# A paused guest misses a second hypervisor's writes if it is saved before it runs

Date: 2027-01-06. Finding: review 782. Status: fixed on 2027-01-08, by [one process for each attachment](one-process-for-each-attachment.md). What follows is from before that. Found by a tester of the fixes of review 645 to 650, in session 4.

## How it showed

A VM was paused, and was started a second time on the same host, without libvirt. The agent restarted, and the second QEMU got the socket and wrote. The first VM was then saved and restored. It went on with no error,
and overwrote those writes. This is the rest of [review 646](review-646-waiting-hypervisor-takes-the-socket.md). By the code, a migration would do the same as the save.

## Cause

An outdated guest is recognized when its hypervisor hands over the inflight region, which QEMU does only once the guest runs. The next QEMU has a new region, and the guest's memory still names a valid attachment and write session.

## Why it is open

No fix was built. The agent cannot reach a paused guest's memory to mark it. So the second guest's first write would have to get a new attachment or write session from the owner, and so would that of every boot,
because the agent cannot tell whether an earlier hypervisor still exists. That changes the fence for every guest, and there was no time left to test it.

## Test

The story is an expected failure.
