# An owner's copy that could not be opened was called lost

Date: 2027-01-05. Finding: history 11. Status: fixed. Found by the review of 7da652d4.

## How it showed

A copy was whole, but could not be opened for a moment. `disk show` and `disk_waiting` said that it was lost, and advised a forced start, which would have taken
flushed writes from the guest.

## Cause

A roll call named an unreadable owner as such only for a disk that was being moved.

## Fix

It now does so wherever it would have said that the owner is lost. The reason tells the operator to remove the cause first, and that this loses nothing.

## Test

`an_owner_that_cannot_be_opened_is_not_called_lost`, in `crates/ownership/tests/roll_call.rs`.

## Cost

None.

## Attempts to break it

By reading: the change only renames the obstacle, and starts nothing that did not start before. No hole was found.
