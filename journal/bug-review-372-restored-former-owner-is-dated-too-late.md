# `disk recover` dates a restored former owner by its move

Date: 2027-01-06. Finding: review 372. Status: open.

Found by a tester of the fixes for review 290 to 296, in session 2.

## How it shows

A disk moves away, and its old host is restored from an older backup. A disk that is recovered from there has the date of the move, and lacks earlier writes
(`lab/defects/testers/restored_former_owner_is_dated_by_its_move.py`).

## Cause

`handed_over_at` looks only at the history. It does not compare the epoch that the copy reports with the one at which it handed the disk over.

## Fix

None has been tried. The story is expected to fail.
