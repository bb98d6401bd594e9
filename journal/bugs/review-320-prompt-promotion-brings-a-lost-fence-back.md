# A standby that was promoted as soon as it was back fenced the running guest

Date: 2027-01-06. Finding: review 320. Status: fixed. Found by a tester of the fix of review 50, in session 2.

## How it showed

Only the standby had stored a `disk attach --force` when the registry was restored, and it was down during the roll call. An operator promoted it as soon as it was back, and the running guest was fenced.

## Cause

The fix of review 50 has a roll call replace such a standby. That takes a second or two, and nothing held a handoff back meanwhile.

## Fix

A replica reads the current record whenever it prepares for a handoff. It now refuses if that record does not include its own attachments. The roll call then replaces it, and the move goes on to the new copy.

## Test

`a_replica_with_a_fence_that_the_registry_has_forgotten_is_not_handed_the_disk` in `crates/agent/src/copy/tests`. It failed without the fix.

## Cost

Such a promotion waits for a new standby to be seeded. A sync standby that takes the disk alone is not held back, which is [review 324](review-324-failover-brings-a-lost-fence-back.md).
