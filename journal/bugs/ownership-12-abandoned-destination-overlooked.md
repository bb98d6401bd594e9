# A rollback was not noticed although an aborted move's destination held the lost writes

Date: 2027-01-05. Finding: ownership 12. Status: fixed. Found by the review of 7da652d4.

## How it showed

The owner went back to before the move while the destination was paused, and served old data (`lab/defects/ownership/rollback_overlooks_abandoned_destination.py`).

## Cause

The roll call waited only for the retired copies in the owner's notes, and those had gone back too.

## Fix

A rebooted owner waits for every abandoned replica, unless it had stored the record's present version. While there is such a replica the owner notes each version, so an
ordinary reboot does not wait for the dead destination of a failed move. An owner in doubt reports only the version that it had stored.

## Test

`an_owner_that_has_not_seen_a_move_end_waits_for_its_destination` in `crates/ownership/tests/roll_call.rs`.

## Cost

If the record changes while the owner's host is down, and an abandoned replica's host is down too, the disk waits for `host waive`.

## Attempts to break it

An owner was cut off from power three times while the destination of its aborted move was dead. It waited for nobody, as it should.
