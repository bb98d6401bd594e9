# Two evacuations sent the disks of a VM to two hosts

Date: 2027-01-06. Finding: review 790. Status: fixed. Found by a tester of the fixes of review 630 to 634, in session 4.

## How it showed

A VM had disks on two hosts. The evacuation of the first was prepared or held, and had chosen the second as its destination. Then the second was evacuated. The two disks ended on two hosts, although every host had room (P109). Before the fix of review 630, the second evacuation did not end at all.

## Cause

Since that fix, such disks are planned as two groups. Both chose their destinations in one round, and each knew only where the other had been bound before that round.

## Fix

When a move of such a VM gets a destination, the VM's disks on other hosts prefer it for the rest of the round.

## Test

`the_disks_of_a_vm_that_two_evacuations_place_in_one_round_go_to_one_host` in the planner's tests, which failed without the fix.

## Cost

None.
