# A failover can bring back a fence that everyone else has forgotten

Date: 2027-01-06. Finding: review 324. Status: fixed. Found by a tester of the fix of review 50, in session 2.

## How it showed

Only the sync standby had stored a `disk attach --force` when the registry was restored, so that command never exited 0. The standby reached its owner but no controller, and was waived. The owner died before the standby was heard again. When the standby took the disk, the running guest was fenced, and the record named the other host as the writer. No flushed write was lost.

## Cause

A copy never gives up a fence. While the owner serves, such a standby is replaced, and [is not handed the disk](review-320-prompt-promotion-brings-a-lost-fence-back.md). Once the owner is dead, it is the only current copy.

Refusing the failover would leave the disk down, which is worse than a guest that must boot again.

## The attempt that failed

In session 4, a standby that won a failover was made to replace its attachments with those of the record that granted it the disk. The story then passed. But a second experiment on the same build let a fenced guest write:

1. `disk attach --force` exits 0, and the owner dies.
2. The registry is restored from before the fence. The owner and the standby are both silent, and are waived.
3. The standby returns, and is promoted. It is the last witness of the fence.

Without the change the old guest stayed fenced, and with it that guest's write was acknowledged. That is worse than a guest that must boot again, so the change was taken out.
The standby has the same list in both cases, so only the record can tell them apart.

## Fix

A fence is confirmed only once the owner has stored it. So if an owner that is in no doubt has answered a restored registry's roll call, the record has every confirmed fence. The record then names a standby that was silent as `overruled_standby`.
Before such a standby asks for a failover, it replaces its attachments with the record's, and waits until that is durable. A later roll call of a registry in doubt decides anew, and clears the name if the owner is silent or has rebooted. That covers the second experiment above.

## Tests

The story `failover_brings_a_lost_fence_back.py`, and `a_silent_standby_is_overruled_only_by_an_owner_that_has_answered_and_is_in_no_doubt` in `ownership`. The models set the new field, but have no step in which a standby drops a fence.

## Cost

A record has one more field, which is stored only after `upgrade finish`. Such a failover takes one more sync.
