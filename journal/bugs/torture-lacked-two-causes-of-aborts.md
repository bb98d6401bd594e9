# Torture's check did not know two causes of an aborted move

Date: 2027-01-08. Status: fixed. Both are faults of the check.

A prepared or queued move gives way if it would keep the disk's standby from a host to which an order sends it. The check allowed that only after `evacuation return`. A rollout moves standbys in the same way, so its mix
reported `MoveFaked`. It took four short runs with operators that were five times as busy. A move that has begun still has no such excuse.

Every other reason for which the product ends a move was then held against the check. One more was missing: a `disk delete` whose outcome is unknown may have deleted the disk, like any other such command.
