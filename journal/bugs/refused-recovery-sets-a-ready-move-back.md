# A recovery that is refused for lack of room sets a ready move back

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: open.

## How it showed

`disk recover --from` a move's destination exited 1. That copy had been retired and kept, so the move began again and never fitted.

## Cause

The copy must stop being filled before it is read, and only its host then finds that there is no room.

## Fix

None has been tried. The room could be checked before the copy is retired.

## Test

The story of the same name.
