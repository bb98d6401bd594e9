# A machine that was replaced took its name back once the registry had forgotten it

Date: 2027-01-05. Finding: review 30. Status: fixed. Found in an attempt to break the fix of controller 4.

## How it showed

After a restore from before the replacement, or after `host remove`, the old machine registered again. Its successor's agent was told that it was superseded and stopped, so the guests there lost their disks.

## Cause

Only the host's entry knew which data directory had replaced which.

## Fix

A directory gets a *tenure* when it is given a name, which is a number above all earlier ones. The agent stores that under a keyed hash, as part of its standing. An agent that proves a later tenure than
the registered one takes the name at once. One that proves an earlier tenure counts as a former directory, even if the entry does not list it.

After a restore, the old machine may hold the name until its successor is heard. Its copies are in doubt meanwhile, as after any reboot.

## Test

`a_restore_does_not_give_the_name_back_to_a_machine_that_was_replaced` and `a_removal_does_not_give_the_name_back_to_a_machine_that_was_replaced` in the controller's API tests, and
`lab/defects/hosts/restore_gives_a_name_back_to_a_replaced_host.py` with and without `removed`. Each was seen to fail without the fix.

## Cost

A host's entry has the new field `tenure`. It is not stored while the cluster has version 8.
