# At version 8 an evacuation retired an in-sync standby after its owner had died

Date: 2027-01-05. Finding: review 12. Status: fixed, by [refusing version 8](#the-end-of-version-8). The sections before that one describe code that has gone.
Found in session 1, while the replacement of an in-sync standby was being fixed.

## How it showed

The failover was refused, and `disk recover` gave a disk without the last flushed write. No alert named the retired standby, which had it.

## Cause

A cluster at version 8 cannot store that guests wait for a replacement, so the leader exchanges the standbys on the owner's last report.

## Fix

Until the owner claims its next epoch, the retired standby has every flushed write. If it has got further than the new one, `disk recover` reads it. Once the owner is lost it is kept, and raises `copy_kept`.

The failover is still refused, and the disk has no standby in sync from the owner's claim until it has had the new one marked. No fix for that was found:

- An owner of version 8 makes guests wait for one standby only, so some moment has none in sync. Such owners are the ones that a rolling upgrade evacuates around.
- The exchange cannot be undone, because the retired copy has stored that it is stale.
- Putting the exchange off until `upgrade finish` would stop the documented upgrade, in which each host is evacuated before it is upgraded.

## A second attempt

In session 4 the leader was made to leave an in-sync standby alone at version 8. The evacuation in the test below then never exchanged the standbys, so its host was never emptied. That was taken out again, for these reasons:

- The runbook promises that evacuations work during an upgrade, and advises one before an agent is restarted. `upgrade finish` in turn waits for that agent.
- The operator's ways out are no safer. Stopping the standby's agent gives the same moment without a standby in sync, and removing the standby gives a much longer one.
- Waiting only once every daemon is new would force a step that cannot be undone, and would hold up the return of the last host that was upgraded.

Keeping the old standby promotable would only shorten the window. An owner of version 8 leaves a standby by claiming a new epoch, and confirms writes alone from then until the new standby is marked. A failover must be refused if it dies in between, whatever the controller has kept.
So while an owner runs version 8, every exchange has such a moment, and no fix is possible.

An owner of version 9 could wait for both copies, but the record would have to say so. A controller of version 8 stops at an unknown field, and its roll calls do not know that a standby can change within an epoch. Going back to it is promised until `upgrade finish`, and after a restore it could then give a disk two writers.

## Test

`a_standby_that_version_8_has_replaced_is_kept_if_it_has_the_dead_owners_last_writes` in `controller/tests/api/upgrades.rs`. It failed without the fix.

## Cost

If the owner returns, the kept copy stays until an operator discards it. The formats are the same.

## The end of version 8

No fix was possible while an owner of version 8 could run, and no release ever had that version. So version 10 refuses it: a controller stops on a registry or a
backup of version 8 before it writes anything, and refuses such an agent's reports. Each message gives the way forward, which is version 9 and `upgrade finish`.
The exchange without enrollment and the search for a former standby that is ahead are deleted.

| was | is now |
| --- | --- |
| `version_8_replaces_standby_of_dead_owner.py`, which passed if `disk recover` had the flushed write, and with `failover` if the failover was not refused | `standby_of_dead_owner_is_replaced_during_upgrade.py` plays the same moment in a cluster that still has version 9. It always requires both the failover and the flushed write. With `old-owner` the owner is a real 14f354d1. |
| | `version_8_is_refused.py` has 14f354d1 run a cluster at version 8. The new controller and agent must refuse it, change nothing, and work after the steps that they name. |
| the test `a_standby_that_version_8_has_replaced_is_kept_if_it_has_the_dead_owners_last_writes` | `a_registry_and_a_backup_of_version_8_are_refused_and_stay_as_they_are` and `agents_of_version_8_and_of_an_early_build_of_version_9_are_refused`, in the same file |
