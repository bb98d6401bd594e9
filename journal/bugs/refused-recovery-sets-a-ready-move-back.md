# A recovery that is refused for lack of room sets a ready move back

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: open.

## How it showed

`disk recover --from` a move's destination exited 1. That copy had been retired and kept, so the move began again and never fitted.

## Cause

The copy must stop being filled before it is read, and only its host then finds that there is no room.

## Fix

The controller checks the name and the host before it retires the copy, and a later error says that the copy is kept now.
Checking the room there too was tried, and [refused recoveries that fit](recovery-that-fits-is-refused-for-its-zeroes.md). Only a host that has read the image knows what it needs.

## Test

The story of the same name.
