# Two evacuations that shared a VM mixed their orders

Date: 2027-01-06. Finding: review 630. Status: fixed. Found by a tester of moves, standbys and evacuations, in session 4.

## How it showed

A VM had disks on two hosts. The evacuation of one was only prepared, held or paused, and the other got a plain evacuation. For one VM both disks were handed over. For another neither was, and the plain evacuation ran on with nothing listed as blocked.

## Cause

The planner made one group of all the disks of a VM, and gave that group the order of its first disk.

## Fix

Disks are grouped only if their evacuations agree in being prepared, held and paused. A machine likewise does not wait for a disk whose evacuation is paused while its own is not. Placement still prefers the host to which the VM's other disks are going.

## Test

`the_disks_of_a_vm_on_two_hosts_each_keep_to_their_own_evacuation` in the planner's tests, which failed without the fix. The change for machines has no test of its own.

## Cost

Such a VM's disks are handed over at different times, and may end on different hosts if the first one's destination cannot take the others.
