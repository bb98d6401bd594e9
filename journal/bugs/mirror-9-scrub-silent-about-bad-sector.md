# A scrub was silent about a bad sector on the owner, and never got past it

Date: 2027-01-05. Finding: mirror 9. Status: fixed.

Found by the review of 7da652d4.

## How it showed

Each try of the scrub ended the stream, and so took the sync standby out of sync. No alert fired, and `disk verify` blamed the standby's host.

## Cause

A read error in a step of a verification was an error of the whole stream.

## Fix

Such blocks are left out of the comparison, and the owner lists them in the file `unreadable`. That raises `copy_error`, which says to promote the standby. They do not count as a
difference, because that would forbid the promotion of the only copy that has them. `disk verify` fails with the reason, and never calls such copies equal.

The owner tries the blocks again, at pauses that grow to ten minutes, so the alert ends once the guest has overwritten them or the drive has come back.

## Test

`a_verification_goes_past_a_block_that_the_owner_cannot_read_and_remembers_it`, in `lab/simulation/tests/sync_standby.rs`. It was seen to fail with the fix switched off.

## Cost

The file `unreadable` is new, and an older version ignores it. A known difference cannot be ended while the owner has an unreadable block.
