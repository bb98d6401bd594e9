# The example patched no rack and exited 0

Date: 2027-01-06. Finding: review 472. Status: fixed. Found by a tester of the operator's tools, in session 3.

## How it showed

With no controller up, `patch-racks COMMAND` printed an error and exited 0.

## Cause

`set -- $(...)` discards the status of the command inside it.

## Fix

The list is assigned to a variable first, which fails if the command does or if there is no rack.

## Test

`patching_every_rack_fails_if_the_racks_cannot_be_listed` in the acceptance tests. It failed without the fix.

## Cost

None.
