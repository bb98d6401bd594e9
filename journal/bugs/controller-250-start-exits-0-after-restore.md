# `evacuation start --wait` exits 0 with the disks still on the host, if the registry is restored meanwhile

Date: 2027-01-06. Finding: review 250. Status: fixed.

## How it showed

The registry was backed up while an evacuation was prepared, and restored while `evacuation start --wait` ran. The command exited 0, although no disk had moved.

Found by a tester of the operator's tools, in session 2.

## Cause

Every wait for an evacuation took `prepared` for a good end.

## Fix

A wait that has seen the evacuation started, and then sees it preparing again, exits 3 and says how to start it again. That covers an `evacuate --wait` which has taken a preparation over.

## Test

`a_start_that_a_restored_registry_has_forgotten_is_exit_3` in the acceptance tests' `preparation.rs`. It failed without the fix.

## Cost

None.
