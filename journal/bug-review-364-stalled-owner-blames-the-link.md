# An owner whose drive stalls advises deleting the healthy copy

Date: 2027-01-06. Finding: review 364. Status: open. Found by a tester of the fix of review 321 and 322, in session 2.

## How it showed

An owner lost power, and its drive stopped answering while it took its last writes back. The alert blamed a slow link, and said to run `standby remove`. The fix of review 321 has caused this.

## Cause

The 5 s in `take_back` include the owner's own writes and its sync, and the advice is the same whichever is slow.

## Why it is open

It was found at the end of the session. No fix has been tried.
