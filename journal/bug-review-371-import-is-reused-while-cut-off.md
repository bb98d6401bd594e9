# `disk recover` reads an imported file that was reused before its running agent knew

Date: 2027-01-06. Finding: review 371. Status: open.

Found by a tester of the fixes for review 290 to 296, in session 2.

## How it shows

A disk leaves its imported file while the agent is cut off or slow, and the operator reuses the file. `disk recover --from` exits 0 with the new bytes
(`lab/defects/testers/recover_reads_an_import_that_was_left_while_cut_off.py`).

## Cause

The fix of review 290 trusts any copy that was open when the disk left. But `release_import` describes the file only when the copy has learnt and stored that it is stale, which may be after the change.

## Fix

None has been tried. The story is expected to fail.
