# `evacuate --exec` completed an operator's held move

Date: 2027-01-06. Finding: review 791. Status: fixed. Found by a tester of the fixes of review 630 to 634, in session 4.

## How it showed

An operator's move was held and ready. `evacuate --exec` of its source ran its command for that disk, and then completed the move, or aborted it if the command failed (P20).

## Cause

An evacuation lists every move of the disks that it has left, and the command was run for all that were ready and held.

## Fix

The command decides only moves that belong to some evacuation. A VM with any other move waits until that has ended. The held moves of a return or of `vm move` are still decided, because an evacuation of their source takes them over.

## Test

`the_command_of_an_evacuation_does_not_decide_an_operators_held_move` in the acceptance tests, which failed without the fix.

## Cost

Such an evacuation waits for the operator, as one without `--exec` does. If the operator moves all of a VM's disks, the command is not run for it.
