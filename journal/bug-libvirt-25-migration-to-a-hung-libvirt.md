# A migration to a libvirtd that hung could not be called off

Date: 2027-01-05. Finding: libvirt 25. Status: partly fixed.

## How it showed

`evacuation cancel` exited 0, but the machine stayed `migrating`, and a move to a healthy host waited for it.

## Cause

`virsh domjobabort` does not end the source's attempt to connect, which has no time limit.

## Fix

The source first asks the destination's libvirt for its domains. That can be called off, and fails the migration after 20 s. A libvirtd that begins to hang between this answer and the migration's own connection, which
follows at once, still holds the domain until either libvirtd is restarted. The domain's job belongs to libvirt, which offers no way to end it.

## Test

`machines::faults::a_migration_to_a_libvirt_that_hangs_can_be_called_off` in `lab/acceptance`.

## Cost

Each migration makes one more connection to its destination.

## Attempts to break it

Its scenario passed again. `migrations::a_migration_to_a_libvirt_that_hangs_after_its_answer_can_be_called_off` shows what remains, and is an expected failure. The list of defects calls the fixed part libvirt 25a.
