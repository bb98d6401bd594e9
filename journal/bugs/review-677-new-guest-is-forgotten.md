# A guest on NBD was forgotten if its agent was killed just after it had connected

Date: 2027-01-06. Finding: review 677. Status: fixed. Suspected in session 3, and reproduced by its fixer in session 4.

## How it showed

A client opened an attachment's export, and the agent was killed at once. Its next run did not await that guest.

## Cause

The list of guests of [review 476](review-476-idle-guest-is-forgotten.md) was brought up to date four times a second, and nothing waited for that.

## Fix

A connection through an attachment's export is answered only once the list has been stored.

## Test

`attachments::a_guest_that_connected_just_before_its_agent_was_killed_is_awaited` in the acceptance tests, which failed without the fix.

## Cost

A new guest's first connection waits for two syncs of the data directory. If that drive is full, or hangs for a second, the guest is served regardless, because its disk may be on another drive or host.
An agent that is killed before the drive has recovered then still awaited that guest for only 20 s, which was [review 773](review-773-guest-is-forgotten-on-a-full-drive.md).
