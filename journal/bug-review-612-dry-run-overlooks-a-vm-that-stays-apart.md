# A dry run overlooks a VM whose disks stay apart

Date: 2027-01-06. Finding: review 612. Status: open. Found by a tester of the fix of review 552, in session 3.

## How it shows

One disk of a protected VM is promoted, and its new host is to be evacuated. That host also has the standby of the VM's other disk. The dry run exits 0 and lists nothing. The evacuation then waits for `vm move`, and says so.

## Cause

`stranded` in `render/evacuations.rs` says nothing of a VM if one of its disks is to move. It does not ask whether the plan brings them together.

## Why it is open

No fix has been tried. The dry run would have to judge by the owners that the plan leaves.
