# A recovery trusts an imported file that was never released

Date: 2027-01-06. Finding: review 810. Status: fixed.

Found by a tester of the fix of review 760, in session 4.

## How it showed

An imported disk moved away from a host with a slow drive, and the agent was stopped after `host wait --safe`. Another program wrote to the file. `disk recover` then exited 0 with that program's bytes.

## Cause

The copy stores that it is stale before it stores the file `released`. A copy that is opened as stale never makes up for that. Without `released`, `may_import_be_reused` goes by a watch that began only when the copy was opened.

## Fix

A copy that was already stale when it was opened, and has no such description, vouches for nothing. The recovery is refused, and says to import a copy of the file.

## Test

`an_imported_file_that_was_closed_before_its_release_is_not_vouched_for` in the volume's tests. The story was seen to fail without the fix.

## Cost

An untouched file is refused too in that case, and so is one that an older release has left.
