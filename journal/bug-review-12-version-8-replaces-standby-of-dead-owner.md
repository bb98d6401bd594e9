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

## Test

`a_standby_that_version_8_has_replaced_is_kept_if_it_has_the_dead_owners_last_writes` in `controller/tests/api/upgrades.rs`. It failed without the fix.

## Cost

If the owner returns, the kept copy stays until an operator discards it. The formats are the same.
