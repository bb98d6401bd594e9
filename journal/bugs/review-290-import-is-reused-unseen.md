# `disk recover` still read an imported file that had been put to another use

Date: 2027-01-06. Finding: review 290. Status: fixed.

Found by a tester of the fixes for restores and recoveries, in session 2.

## How it showed

An imported disk moved away, and its file was overwritten. `disk recover --from` gave the new bytes if the old host's agent had been down when the disk left, or if the file was given its old time back
(`lab/defects/failovers/recover_reads_an_import_that_was_reused_unseen.py`).

## Cause

The fix of review 242 described the file whenever the copy learnt that it was stale, which may be after the change. It compared the time of the last write, which any program can set.
It also left out a standby that had an imported file and stored no final checkpoint.

## Fix

The time of the last change is compared, as a return does. Every stale copy also stores whether it was open when the disk left it, and its file is refused if it was not.
A kept copy is exempt from that second rule, because its file has not been given back to the operator. An edit of that file while the agent is down is like an edit of a live imported disk, which [may go unnoticed](../../docs/disks.md).

## Test

`nothing_is_recovered_from_an_imported_file_whose_time_was_put_back` and `nothing_is_recovered_from_an_imported_file_that_was_left_while_its_agent_was_down`, in `lab/acceptance/tests/acceptance/returns.rs`. Both failed without the fix.

## Cost

Some sound files are refused: one whose owner or mode has changed, one that the disk left while its agent was down, and one that it left before the upgrade. The error says to import a copy of the file, which gives the same bytes.
