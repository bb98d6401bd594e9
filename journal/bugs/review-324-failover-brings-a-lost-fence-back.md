# A failover can bring back a fence that everyone else has forgotten

Date: 2027-01-06. Finding: review 324. Status: open. Found by a tester of the fix of review 50, in session 2.

## How it showed

Only the sync standby had stored a `disk attach --force` when the registry was restored, so that command never exited 0. The standby reached its owner but no controller, and was waived. The owner died before the standby was heard again. When the standby took the disk, the running guest was fenced, and the record named the other host as the writer. No flushed write was lost.

## Cause

A copy never gives up a fence. While the owner serves, such a standby is replaced, and [is not handed the disk](review-320-prompt-promotion-brings-a-lost-fence-back.md). Once the owner is dead, it is the only current copy.

## Why it is open

Refusing the failover would leave the disk down, which is worse than a guest that must boot again.

## The attempt that failed

In session 4, a standby that won a failover was made to replace its attachments with those of the record that granted it the disk. The story then passed. But a second experiment on the same build let a fenced guest write:

1. `disk attach --force` exits 0, and the owner dies.
2. The registry is restored from before the fence. The owner and the standby are both silent, and are waived.
3. The standby returns, and is promoted. It is the last witness of the fence.

Without the change the old guest stayed fenced, and with it that guest's write was acknowledged. That is worse than a guest that must boot again, so the change was taken out.
The standby has the same list in both cases. To tell them apart, the record would have to say that the owner itself had answered the roll call without that fence. That was not built.
