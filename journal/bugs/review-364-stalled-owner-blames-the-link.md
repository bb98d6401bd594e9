# An owner whose drive stalls advises deleting the healthy copy

Date: 2027-01-06. Finding: review 364. Status: fixed. Found by a tester of the fix of review 321 and 322, in session 2.

## How it showed

An owner lost power, and its drive stopped answering while it took its last writes back. The alert blamed a slow link, and said to run `standby remove`. The fix of review 321 has caused this.

## Cause

The 5 s in `take_back` include the owner's own writes and its sync, and the advice is the same whichever is slow.

## Fix

The alert now names the owner's storage as a possible cause, and says to save the standby's data with `disk recover` first.

## Test

`an_owner_that_is_slow_to_take_its_writes_back_says_how_to_end_the_wait` in `reverted_devices.rs` now requires that advice, and failed without the fix.

## Cost

None.
