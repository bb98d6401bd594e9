# A dry run overlooked a VM whose disks stay apart

Date: 2027-01-06. Finding: review 612. Status: fixed. Found by a tester of the fix of review 552, in session 3.

## How it showed

One disk of a protected VM is promoted, and its new host is to be evacuated. That host also has the standby of the VM's other disk. The dry run exits 0 and lists nothing. The evacuation then waits for `vm move`, and says so.

## Cause

`stranded` in `intents/view.rs` says nothing of a VM if one of its disks is to move. It does not ask whether the plan brings them together.

## Fix

The dry run judges by the owners that its plan leaves.

## Test

`a_dry_run_lists_the_standby_of_a_vm_whose_disks_stay_apart_after_one_has_left` in the controller's API tests, which was seen to fail without the fix.

## Cost

None.
