# A waiver forgets a move's destination, which a deletion then destroys

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

Both ends of a ready move were waived after a cold start. No command named the destination any more, and its host deleted the disk's last copy after `disk delete`.

## Cause

The roll call forgets such a move. It does not retire the destination, which may have taken the disk, and so nothing named it.

## Fix

A provisional record remembers that copy until its host has answered. It is ranked with the disk's other remains, so the advice names it and a deletion keeps it.

## Test

`a_deletion_keeps_the_destination_of_a_move_that_a_waiver_has_ended` in `crates/controller/tests/api/lost_owners.rs`.

## Cost

The record has one more optional field.
