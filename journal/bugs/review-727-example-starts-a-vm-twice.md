# The example started a VM twice

Date: 2027-01-06. Finding: review 727. Status: fixed. Found by a tester of the clients, in session 4.

## How it showed

`qemu-vm start` was run again for a running VM. A second QEMU replaced the monitor's socket, so the first could no longer be stopped or migrated.

## Cause

The script did not look for a QEMU that was there already.

## Fix

It refuses to start a VM whose monitor answers.

## Test

`the_example_starts_no_vm_twice_and_leaves_a_paused_one_paused` in the tests with real guests. The story was seen to fail without the fix.

## Cost

None.
