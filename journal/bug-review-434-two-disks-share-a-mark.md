# Two disks of one name can give their guests the same mark

Date: 2027-01-06. Finding: review 434. Status: open. Found by the fixer of review 184, by reading, and reproduced in session 3.

## How it shows

The story makes and deletes a disk of one name until it has the mark of an earlier one, which took 266 disks. The saved guest of that earlier disk was resumed, and overwrote the new one.

## Cause

The mark in a guest's rings has 8,191 values, and [depends on the disk's random id](bug-review-184-saved-guest-writes-namesake-disk.md). Only the guest's memory travels with a saved VM, and a ring has no other
word that the driver leaves alone.

## Why it is open

No fix has been tried. The marks of a name's disks could be kept apart by choosing each new id to suit those before it. The registry would then have to remember the ids of deleted disks by name, and a restore would forget them.
