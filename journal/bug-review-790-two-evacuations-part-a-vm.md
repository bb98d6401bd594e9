# Two evacuations sent the disks of a VM to two hosts

Date: 2027-01-06. Finding: review 790. Status: open. Found by a tester of the fixes of review 630 to 634, in session 4.

## How it showed

A VM had disks on two hosts. The evacuation of the first was prepared or held, and had chosen the second as its destination. Then the second was evacuated. The two disks ended on two hosts, although every host had room (P109). Before the fix of review 630, the second evacuation did not end at all.

## Cause

Since that fix, such disks are planned as two groups. Both chose their destinations in one round, and each knew only where the other had been bound before that round.

## Why it is open

It was found shortly before the last session ended, and no fix has been tested. This one is left to try: when a move of such a VM gets a destination, the VM's disks on other hosts prefer it for the rest of the round.
