# A forgotten owner that returned with a higher epoch left two writers, or lost a guest its writes in silence

Date: 2027-01-05. Finding: ownership 9. Status: fixed. Found by the review of 7da652d4.

## How it showed

A new generation began every second while both hosts wrote. If the returning host won the race, the other's guest read older data on the same connection
(`lab/defects/ownership/returning_owner_keeps_restarting_the_registry.py`, also with `busy`).

## Cause

The report that began a generation did not count in it, so the recorded owner was confirmed again. And a new owner brought its own, older write session.

## Fix

A proven grant above the record's epoch counts however old its report is, so the roll call waits for that host. If the displaced owner is serving with no possible successor, or
the record knows of a loss that the new owner does not, a new write session begins. The displaced copy is kept, as before.

## Test

`a_forgotten_owner_takes_the_disk_in_one_generation_and_ends_the_session` in `crates/controller/tests/api/waits.rs`, and
`displacing_an_owner_that_has_served_by_itself_ends_the_write_session` in `crates/ownership/tests/roll_call.rs`.

## Cost

The guests of both copies are disconnected.

## Attempts to break it

If the displaced owner was silent by the time that the forgotten one returned, the write session went on, and a guest on a third host read older data than it had flushed
(`lab/defects/ownership/silent_owner_is_displaced.py`). The record now shows the fork without that owner's help: it was confirmed in a later generation than the claimant has seen. For that, a copy
no longer reports having seen a record that lacks its own epoch. The test is `displacing_a_silent_owner_that_was_confirmed_without_the_claimant_ends_the_write_session`.
