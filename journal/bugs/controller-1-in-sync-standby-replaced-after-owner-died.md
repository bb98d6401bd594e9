# A standby that was in sync was replaced after its owner had died

Date: 2027-01-05. Finding: controller 1 and ownership 7. Status: fixed.

## How it showed

The owner died up to 3 s before a replacement took over. The leader retired the standby that had every write. The failover was then refused, and `disk recover` lacked a flushed write.

## Cause

The leader decided from the owner's last report, and `ReplaceStandby` cleared the in-sync mark. Even with a live owner, no copy was in sync until the replacement had been marked.

## Fix

The record refuses `ReplaceStandby` for a standby that is in sync, unless the owner has marked the replacement too. The leader asks for that with `EnrollReplacement`.
The owner then makes guests wait for both copies, and has the second marked as it had the first. The exchange passes the mark on.

The exchange stays with the leader, because the standbys of a protected VM must change over in one transaction. The owner's compare-and-swap is what allows it.

The standby now changes within an epoch, so a restored record could list the old one as in sync. A roll call clears that mark if the owner has noted another standby. Without an owner, it
does so if a host has a standby that the record does not know, or a replacement that has more than the standby. It always clears a replacement's mark. While the owner's notes name another copy than the record's standby, each noted replica counts as a possible successor.

## Test

`a_standby_that_is_in_sync_gives_way_only_to_a_replacement_that_its_owner_has_marked` in `ownership/tests/record.rs`. The model checker has a search of the whole
replacement, and one which shows that guests must wait for the replacement. `a_replacement_does_not_inherit_being_in_sync` and the model of roll calls now use
`AbandonStandby`, which does what `ReplaceStandby` did.

## Cost

Guests wait for the slower of two standbys until the exchange, which follows within a few rounds of planning. A replacement takes three more changes of the record.
The record has three new fields. A cluster that is still at version 8 cannot store them, and replaces a standby as before.
After a cold start without the owner, a standby whose replacement is ahead of it cannot take over by itself, even if those writes were never acknowledged. An operator must choose.

## Attempts to break it

The model of roll calls was given the enrollment, the exchange and its cancellation. It broke the first fix in three ways, each after one restore of the registry:

- The owner was lost too, and the restored record already listed the replacement. The disk was rebuilt from the old standby, without flushed writes that the replacement held.
- The owner had stopped waiting for the old standby, but its notes did not show the restored record to be old. That standby kept its mark, and its promotion gave two writers.
- The same happened with a replacement that had been marked and then called off.

The rules above are the mended ones. Three more close narrower orders, which were found by reading. A replacement is marked only after the standby, so that the owner's notes name it. Guests leave
the old standby within the epoch only for a replacement that is marked. They leave a cancelled replacement only while no request to mark it is open. Otherwise the owner claims a new epoch.
The tests are the three searches named `an_exchange_is_...`, which failed before, and `random_walks_through_an_exchange`.
A search of the exchange and a promotion after a restore held in 9.8 million states. Two million walks never promoted stale data, but [eleven broke other promises](new-rare-walks-through-an-exchange.md).
