# A migration to a libvirtd that hung could not be called off

Date: 2027-01-05. Finding: libvirt 25. Status: fixed. Found by the review of 7da652d4.

## How it showed

`evacuation cancel` exited 0, but the machine stayed `migrating`, and a move to a healthy host waited for it.

## Cause

`virsh domjobabort` does not end the source's attempt to connect, which has no time limit.

## Fix

The source first asks the destination's libvirt for its domains. That can be called off, and fails the migration after 20 s.

A libvirtd may begin to hang between this answer and the migration's own connection. libvirt offers no way to end that job, but gives it up when its ssh process ends. So the service puts a parameter in the
destination's URI by which it can find that process, and kills it if a migration that has sent nothing has not ended 5 s after it was called off.

Over TCP or TLS the connection is inside libvirtd, which was review 104. The service copies that daemon's sockets to the peers' port with `pidfd_getfd`, and shuts them down. It cannot tell whose each is,
so it waits until no migration on the host has sent anything.

## Test

`machines::faults::a_migration_to_a_libvirt_that_hangs_can_be_called_off` in `lab/acceptance`, and the two tests in `tasks/tunnel.rs` in `crates/libvirt`. Only real libvirt shows that this ends the job, so that is left to the scenario.

## Cost

Each migration makes one more connection to its destination. Calling a hung one off over TCP or TLS also fails any other that is just connecting, and needs Linux 5.6.
A container may forbid that system call, as the tests' did until it was allowed there.

## Attempts to break it

Its scenario passed again. So does `migrations::a_migration_to_a_libvirt_that_hangs_after_its_answer_can_be_called_off` now. The list of defects calls the part that was fixed first libvirt 25a.
