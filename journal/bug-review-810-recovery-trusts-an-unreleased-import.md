# A recovery trusts an imported file that was never released

Date: 2027-01-06. Finding: review 810. Status: open.

Found by a tester of the fix of review 760, in session 4.

## How it showed

An imported disk moved away from a host with a slow drive, and the agent was stopped after `host wait --safe`. Another program wrote to the file. `disk recover` then exited 0 with that program's bytes.

## Cause

The copy stores that it is stale before it stores the file `released`. A copy that is opened as stale never makes up for that. Without `released`, `may_import_be_reused` goes by a watch that began only when the copy was opened.

## What might fix it

No fix has been tried, because it was found at the end of the last session. Without `released`, a copy that was already stale when it was opened could be refused, unless it is kept.
