# A registry from before an upgrade did not wait for its lost revocations

Date: 2027-01-06. Finding: review 236. Status: fixed. Found by a tester of the fix of review 31, in session 2.

## How it showed

The backup from before an upgrade was restored. In the second before the host reported, an operator who had been revoked since took a backup, which has the key of every proof.

## Cause

The controller did not wait for hosts of version 8, which cannot give a revocation back. But it took their versions from the restored registry.

## Fix

A host counts as one of version 8 only once it has been heard since the restart.

## Test

`access::a_backup_waits_for_a_host_that_the_registry_remembers_with_an_older_version` in the controller's API tests. It failed without the fix.

## Cost

The wait of review 31 now also applies while the hosts still run version 8.
