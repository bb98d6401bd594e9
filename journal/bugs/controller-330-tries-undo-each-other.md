# Two tries of `backup begin` that overlap undo each other, and leave a backup that stays `beginning`

Date: 2027-01-06. Finding: review 330. Status: fixed.

## How it showed

The first try was delayed, and arrived while the retry waited for the owner. The command exited 1, and a backup stayed `beginning`.

Found by a tester of the fix for review 253, in session 2.

## Cause

Each try listed a backup of its own in place of the other's. Neither had stored a result yet, so both could act.

## Fix

The tries of one request take turns on the leader (`controller/tries.rs`), so the later one finds the earlier one's result. That holds for `backup begin`, `host waive` and `disk verify --repair`.
The steps of `host remove` and `evacuation return` are the same for every try, and are conditional on what they change.

## Test

`tries_that_overlap_begin_one_backup` in the acceptance tests' `late_tries.rs`. It failed without the fix.

## Cost

None.
