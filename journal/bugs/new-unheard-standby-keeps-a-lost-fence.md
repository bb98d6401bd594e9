# A standby that had missed the roll call kept a fence that everyone else had lost

Date: 2027-01-05. Finding: review 50. Status: fixed. Found in an attempt to break the fix of ownership 5.

## How it showed

A `disk attach --force` had reached only the standby when the registry was restored, and the standby was down during the roll call. When it was promoted later, it fenced the running guest.

## Cause

A copy never gives up a fence, and nothing compared a replica's attachments with the record's after the roll call.

## Fix

A replica whose attachments the record does not include causes a roll call. While the owner serves, that retires the replica and seeds a new one, as for a replica that has seen a lost resize.
That includes a standby which has got back in sync meanwhile, because it must not take the disk. Adopting the fence would have fenced the running guest on the word of a command that never succeeded.

## Test

`a_standby_that_returns_with_a_fence_which_everyone_else_has_lost_is_seeded_anew` in `crates/ownership/tests/roll_call.rs`. It failed with the fix switched off.

In `lab/acceptance`, `a_restored_registry_learns_a_fence_that_only_the_next_owner_has_stored` promoted such a standby, which now races with its replacement. It has become two tests. In the first the owner is lost, so the standby takes the disk with its
fence, and the assertions are the same. In the second the standby is replaced before it is promoted, and the running guest keeps the disk.

## Cost

Such a standby is seeded again, and protects nothing until then. A promotion in the second between its return and the roll call was not held back, which is [review 320](review-320-prompt-promotion-brings-a-lost-fence-back.md).
