# `vm move --wait` exited 0 and moved nothing after the clock had gone back

Date: 2027-01-05. Finding: controller 16. Status: fixed. Found by the review of 7da652d4.

## How it showed

The leader's clock went back to before the end of an earlier evacuation of the destination. The move was `completed` at once, and the disk was where it had been.

## Cause

A host that is evacuated after a return or a VM's move has begun is not to be filled, and that was judged by the wall clock. A move that had nothing left to do for
this reason counted as complete.

## Fix

The stored times are a logical clock. Whatever is ordered starts later than every evacuation that has ended, and an evacuation ends later than the start of everything
that is active. The registry's revisions would not do, because an entry has only that of its latest change. A VM's move whose destination is not to be filled has failed.

## Test

`clocks::a_vm_moves_to_a_host_that_was_evacuated_before_the_controllers_clock_was_set_back`.

## Cost

After the clock has gone back, the times that are shown for evacuations stay ahead of it until it has caught up.

## Attempts to break it

The code was read and the story run again. No hole was found.
