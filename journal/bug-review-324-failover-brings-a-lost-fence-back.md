# A failover can bring back a fence that everyone else has forgotten

Date: 2027-01-06. Finding: review 324. Status: open. Found by a tester of the fix of review 50, in session 2.

## How it showed

Only the sync standby had stored a `disk attach --force` when the registry was restored, so that command never exited 0. The standby reached its owner but no controller, and was waived. The owner died before the standby was heard again. When the standby took the disk, the running guest was fenced, and the record named the other host as the writer. No flushed write was lost.

## Cause

A copy never gives up a fence. While the owner serves, such a standby is replaced, and [is not handed the disk](bug-review-320-prompt-promotion-brings-a-lost-fence-back.md). Once the owner is dead, it is the only current copy.

## Why it is open

Refusing the failover would leave the disk down, which is worse than a guest that must boot again.

The standby could instead drop whatever a confirmed record lacks, just before it takes the disk. That was not built. It would be the only way in which a copy gives up a fence, and a registry that has gone back unnoticed looks the same to the standby. The standby may then be the last witness of a fence that was confirmed, and dropping it would let a fenced guest write. It needs the model of roll calls to show that this cannot happen.
So a fix is not shown to be impossible, and that one is left to try.
