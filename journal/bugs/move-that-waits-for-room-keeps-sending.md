# A move that waited for room kept sending

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

A move to a full host sent the same data every 0.6 s, often said "no contact", and counted discarded data as done.

## Cause

Each new stream sent until a write failed. The destination then closed with data unread, so the source often saw only a reset.

## Fix

The destination refuses a new stream in its handshake until it has the space that it lacked. The source counts what is left again when a move's stream fails.

## Test

The story `drives/move_that_waits_for_room_keeps_sending.py`. The source now sends 1 MiB in it.

## Cost

Such a move sends nothing until its destination has the space that it lacked.
