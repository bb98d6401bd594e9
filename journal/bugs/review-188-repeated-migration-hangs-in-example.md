# The example hung when it was run again for a VM that it had migrated

Date: 2027-01-06. Finding: review 188. Status: fixed. Found by a tester of the clients and connectors, in session 2.

## How it showed

An evacuation was interrupted after the VM had moved and before its disk had. The next one never ended, and the VM's monitor no longer answered.

## Cause

`examples/qemu-vm` never asked where the VM was. It started a second QEMU on the new host, which replaced the first one's socket.

## Fix

It first asks both hosts. It finishes a migration that has arrived, calls off one that has not, and leaves any other state alone.

## Test

`the_example_succeeds_at_once_for_a_vm_that_it_has_migrated_already` in `lab/guests`.

## Cost

A migration takes two more calls of ssh.
