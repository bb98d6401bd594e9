# The example resumed a copy of a VM that was older than its disk

Date: 2027-01-06. Finding: review 264. Status: fixed. Found by a tester of the fixes for guests, in session 2.

## How it showed

`examples/qemu-vm` was interrupted just before it resumed a migrated VM. The operator resumed the VM on its old host, and later shut it down. The next evacuation resumed the abandoned copy. The fix of review 188 had caused this.

## Cause

The script took a paused QEMU on the new host for a finished migration if the old host had no QEMU.

## Fix

It resumes a paused copy only while the source is still stopped by its migration. Otherwise it leaves the VM alone, and exits 1.

## Test

`the_example_does_not_resume_a_copy_whose_source_has_ended` in `lab/guests`, which failed without the fix.

## Cost

An operator has to resume or end such a copy.

## The same fault after a handover (review 980)

With handovers, a script that loses its ssh as it resumes the new copy has already given that copy the disks. If the operator then resumes the old copy, that one is fenced. The next attempt took the new copy for
the litter of an unfinished migration, ended it, detached the disks' holder, and said that the VM stays. No flushed write was lost, but the only VM that could use the disks was.

The script now checks that the source holds its disks before it clears anything away, and otherwise leaves both copies alone. The test is `the_example_does_not_end_a_copy_that_has_the_disks` in `lab/guests`.
