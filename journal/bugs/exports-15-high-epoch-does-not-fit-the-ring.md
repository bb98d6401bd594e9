# After an epoch had jumped, a VM could not leave a dead agent

Date: 2027-01-05. Finding: exports 15. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a waiver had given a disk an epoch of 13 digits, a VM that migrated while its agent was down got errors, although nothing was lost.

## Cause

The ring's mark held the epoch itself in 15 bits, and called any higher one unusable.

## Fix

[The new mark](exports-2-fenced-guest-revives-by-migrating.md) holds a remainder, so every epoch has a code.

## Test

`a_guest_whose_write_session_has_a_high_number_can_leave_a_dead_server` in `vhost`.

## Cost

That of the new mark.

## Attempts to break it

A mark that an earlier build wrote for a write session above 16,381 is now read as one of the new kinds. Such a guest gets errors, but for the chance that every wrong code has. Nothing else was found.
