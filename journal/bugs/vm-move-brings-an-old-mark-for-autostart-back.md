# A move brings back the mark for autostart of an earlier stay

Date: 2027-01-09. Status: fixed. Found by independent testing of the clients.

## How it showed

A VM without the mark was moved to a host that still had its definition, and had the mark afterwards.

## Cause

The destination could only set the mark.

## Fix

The destination of an ordered migration also clears it.

## Test

`a_move_does_not_bring_back_the_mark_for_autostart_of_an_earlier_stay` in `machines/arrivals.rs`.

## Cost

The destination loses a mark for autostart that the arriving VM does not have.
