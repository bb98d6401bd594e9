# `disk recover` dated a former owner by a roll call or a rebuild

Date: 2027-01-06. Finding: review 291. Status: fixed.

Found by a tester of the fixes for restores and recoveries, in session 2.

## How it showed

A disk moved, and the registry was later lost. A disk that was recovered from the former owner had the date of the roll call, and lacked writes from long before. The same happened with an owner that
had been rolled back and rebuilt from its standby (`lab/defects/ownership/former_owner_is_dated_too_late.py`).

## Cause

The fix of review 246 still dated every former owner by its retirement. That is right only if a move retired it.

## Fix

A former owner has that date only if the history has a move from its host that completed at that time. Otherwise its age is shown as unknown.

## Test

`a_former_owner_has_a_date_only_if_the_registry_knows_of_its_move` in `lab/acceptance/tests/acceptance/returns.rs`. It failed without the fix.

## Cost

A copy whose move is no longer in the history has no date. Each such recovery scans the history once.
