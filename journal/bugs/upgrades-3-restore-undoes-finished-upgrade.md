# A restore undid `upgrade finish`

Date: 2027-01-05. Finding: upgrades 3. Status: fixed. Found by the review of 7da652d4.

## How it showed

The backup from before an upgrade was restored. The cluster's version fell to 8 with no alert, and a host that died later was not failed over.

## Cause

Only the registry knew the cluster's version.

## Fix

Each agent is given its *standing*, which has the cluster's version under a keyed hash, and stores that in `standing.json`. A registry that is shown a higher version under its own hash takes
it back before it applies that report (`controller/roll_call/reminders.rs`). A host cannot forge one, or use another host's.

## Test

`upgrades::only_a_host_with_a_proof_makes_a_restored_registry_finish_its_upgrade_again` in the controller's API tests, and `lab/defects/upgrades/restore_undoes_finished_upgrade.py`. Each was seen to fail without the fix.

## Cost

Reports and receipts have the new field `standing`, and a data directory has one more small file. Restoring an old backup is no way to go back to the previous release, and the runbook never offered it as one.
