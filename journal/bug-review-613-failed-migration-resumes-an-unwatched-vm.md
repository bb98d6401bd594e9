# A failed migration resumes a VM that was restored paused, if nobody watched it

Date: 2027-01-06. Finding: review 613. Status: open. Found by a tester of the fix of review 543, in session 3.

## How it shows

As in [review 543](bug-review-543-failed-move-resumes-a-paused-vm.md), but the migration is a plain `virsh migrate`, and the source's libvirt service is down when it begins. The VM runs once that service is back.

## Cause

`new_migration` takes the guest's state from the service's report, and counts a guest of unknown state as not paused.

## Why it is open

No fix has been tried. The registry could keep the last state that was reported. Never resuming a guest of unknown state would leave stopped those that a failed migration has stopped.
