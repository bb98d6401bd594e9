# An import took the room that a move was given

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

An import or a recovery filled a drive past `--fill-max`, and a running move could never end.

## Cause

Neither asked for room. Only the agent learns how much an import needs.

## Fix

For imports, recoveries and local clones, the leader tells the agent how much free space each drive must keep, in its orders and in each receipt. A filling that reaches that limit fails after 3 s.
Measuring the file first was rejected: it cannot tell which blocks will be shared or are zeroes, and so would refuse imports that fit. Agents and leaders of version 10 know no limit.

## Test

`capacity::an_import_and_a_recovery_leave_the_room_that_a_move_was_given`.

## Cost

Orders and receipts have a new field. An import, a recovery or a clone fails if it needs room that was promised to a move.
