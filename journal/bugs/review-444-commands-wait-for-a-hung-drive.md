# Five commands never ended while a drive hung

Date: 2027-01-06. Finding: review 444. Status: fixed. Found by a tester of the core, in session 3.

## How it showed

A host's file system was frozen, and `drive_unavailable` fired. `disk create`, `disk resize`, `disk recover`, `backup begin` and `failover` were still silent after 100 s.

## Cause

Each waited for work on a copy, and gave up only if its host was down.

## Fix

A wait for work on a copy also ends when its host reports that the copy's drive does not respond. That is no refusal, because the work may still be done: the command retries for up to 12 s, and then exits 3 and names the drive.
`disk verify`, `backup end` and `vm recover` follow the same rule.

A copy that is not open yet names no drive, so only its host's `--data` is considered. A creation still waited if another drive began to hang after the copy was placed on it, which was [review 699](review-699-creation-waits-for-a-second-drive.md).

`move start --wait` was suspected too. If either host's drive hangs before the move begins, it ends after its `--give-up` time, as `move_never_ends_at_a_hung_drive.py` shows.

## Test

`no_request_waits_for_a_drive_that_hangs` in the controller's API tests, which was seen to fail without the fix.

## Cost

If a drive stalls for more than 10 s and then recovers, these commands may exit 3 where they would have exited 0 in the end.
