# A difference was dropped if its verification did not finish, or if the registry was restored

Date: 2027-01-05. Finding: mirror 10. Status: fixed. Found by the review of 7da652d4. Review 21 was found in an attempt to break the first fix.

## How it showed

With a move's destination down, `disk verify` compared a damaged standby, reported only the other host, and stored nothing. A restore forgot a difference that had been stored. Both standbys were promoted.

## Cause

Only the result of a whole verification reached the registry, and only the registry remembered it.

## Fix

The owner's mirror notes a difference with the first reply that shows one, and begins with the one that the record has. Each report lists those replicas, and the leader stores any that
the record lacks. The owner forgets a difference only after a verification and its settlement.

The note is in memory. A difference is still lost if the owner's agent ends between the finding and its next report, or if it ends after the backup of the registry was restored
and before the leader has stored the difference again, or was down during that restore. Closing that takes a durable note on the replica, and a message that clears it.

## Test

`verifying::a_difference_is_stored_although_its_verification_does_not_finish`. `unfinished_verify_drops_its_finding.py` and `restore_forgets_difference.py` exit 0.

## Cost

The report gains a list, which is empty on a healthy host.

## Attempts to break it

If the owner stays dead, the roll call after the restore refuses the promotion. If its agent is only down during the restore, the difference is still forgotten and the standby is promoted. `restore_forgets_difference.py down` shows that, and it stays open as `review 21`. A note on the replica would also need
an order between its reports and the verification that clears it, or a late report would store a difference that has ended.

## The second fix

The owner now stores the replicas that its mirrors know to differ, in the file `differences`, before a verification returns. A mirror begins with what that file or the record says. The verification that finds the copies equal
removes the entry before it returns too, so no order between reports is needed. That closes review 21. The test is `verifying::a_difference_outlasts_a_restore_during_which_the_owner_is_down`, which fails on the build of 19d6aebb.
The cost is one small file on an owner that has found a difference.
