# The example resumed a paused VM

Date: 2027-01-06. Finding: review 726. Status: fixed. Found by a tester of the clients, in session 4.

## How it showed

An operator paused a VM, and evacuated its host with `qemu-vm migrate`. The VM ran on its new host.

## Cause

The script always resumed the copy that it kept.

## Fix

It notes on the source whether the VM was paused, and leaves it so on either host.

QEMU cannot migrate a guest again once it has sent all of it, unless that guest has been resumed. So a paused VM whose migration is called off in its very last step runs for a moment, and is then paused again.

## Test

`the_example_starts_no_vm_twice_and_leaves_a_paused_one_paused` in the tests with real guests, which was seen to fail without the fix.

## Cost

None.
