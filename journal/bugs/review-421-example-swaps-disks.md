# The example plugged a migrated VM's disks into the wrong slots

Date: 2027-01-06. Finding: review 421. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

A running VM was given a second disk for its next boot, whose name came before that of the first. After an evacuation with `examples/qemu-vm`, the new disk sat in the first one's slot. The guest got only errors, and the evacuation exited 0.

## Cause

The script gave the new QEMU every disk that had the VM's label, in the order of their names.

## Fix

It asks the old QEMU which disks it has in which slots, and gives the new one the same.

## Test

`the_example_keeps_a_disk_in_its_slot_although_its_vm_has_gained_another`, in `lab/guests`. It failed without the fix.

## Cost

A migration makes one more call to the old host.
