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
