# At version 8 an evacuation retired an in-sync standby after its owner had died

Date: 2027-01-05. Finding: review 12. Status: fixed in part, as review 111. The flushed writes are recovered, but the failover is still refused.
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
