# A restore just after `upgrade finish` still undid it

Date: 2027-01-06. Finding: review 235. Status: fixed. Found by a tester of the fix of upgrades 3, in session 2.

## How it showed

The story of upgrades 3 failed in four of seven runs. It restores the registry within a second of `upgrade finish`.

## Cause

The command returned as soon as the registry had the new version. A host learns of it only with the receipt for its next report.

## Fix

The command waits until every host that is up has reported the new version in its standing, or for 5 s. The story is unchanged.

## Test

`upgrades::an_upgrade_is_finished_only_once_the_hosts_could_remind_a_registry_of_it` in the controller's API tests. It failed without the fix.

## Cost

`upgrade finish` takes up to two seconds longer. If no host at all is heard in those 5 s, only the registry knows of the upgrade until one is.
