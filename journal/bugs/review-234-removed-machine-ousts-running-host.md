# A machine that had been removed took its name back from a running host

Date: 2027-01-06. Finding: review 234. Status: fixed. Found by a tester of the fix of review 30, in session 2.

## How it showed

A spare stood in for a host and died, the host was removed, and the controller was restarted. The first machine then joined again, and got a disk. When the spare was switched on, the running agent was told that it was superseded, and exited.

## Cause

After a cold start, a machine that joins keeps the tenure that it can prove, in case the registry has forgotten its successor. The removal had dropped the spare's later tenure, so the spare looked like such a successor.

## Fix

A removal stores the tenure that it ends. A machine that joins afterwards gets at least the next number, which is still below that of any successor that a restore has forgotten.

## Test

`a_machine_that_was_removed_does_not_oust_one_that_has_joined_again` in the controller's API tests. It failed without the fix.

## Cost

A removed host's entry under `waiver/` has a new form, which is not stored while the cluster has version 8.
