# A move that met a bad sector failed "without contact"

Date: 2027-01-06. Finding: review 283. Status: fixed.

Found by a tester, in session 2.

## How it showed

A move's source could not read a block. After its `--give-up` time the move failed "without contact between ash and birch", although both hosts and the network were sound.

## Cause

A stream that keeps failing does not count as contact, so that such a move ends. The controller had one message for every move that ends in that way.

## Fix

If both hosts are up, and the last stream has ended with a drive's error, the message says so. The move gives up at the same time as before.

## Test

`a_move_that_gives_up_at_a_bad_sector_blames_the_drive`, in `crates/controller/tests/api/moves.rs`. The story showed the old message before the fix.

## Cost

None.
