# A recovery that is refused for lack of room sets a ready move back

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

`disk recover --from` a move's destination exited 1. That copy had been retired and kept, so the move began again and never fitted.

## Cause

The copy must stop being filled before it is read, and only its host then finds that there is no room.

## Fix

The controller checks the room, the name and the host before it retires the copy. It goes by what the image takes, so zeroes that a guest has written count as data.
Only the host can tell what a thick disk needs. If a recovery still fails after the copy was retired, the error says that the copy is kept now.

## Test

The story of the same name.
