# Two migrations in a row waited for each other

Date: 2027-01-06. Finding: review 649. Status: fixed. Found by a tester of the clients and connectors, in session 4.

## How it showed

A VM migrated from ash to birch, and on to cedar at once. The second command failed after ten seconds, and the VM ran on where it was.

## Cause

The second migration's hook waits for the verdict on the first. That waited for birch's domain to have no migration at all.

## Fix

The destination waits only for an incoming migration.

## Test

`a_migration_onward_does_not_hold_up_the_verdict_on_the_one_before` in the acceptance tests, which was seen to fail without the fix.

## Cost

None.
