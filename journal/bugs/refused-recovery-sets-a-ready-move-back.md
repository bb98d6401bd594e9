# A recovery that was refused for lack of room set a ready move back

Date: 2027-01-10. Found by: an audit of recovery. Status: fixed.

## How it showed

`disk recover --from` the destination of a ready move exited 1, because a second copy did not fit. The destination had been retired and kept by then, so the move began anew beside it, and never fitted.

## Cause

A replica that is being filled is retired before it is read, and only its host found out, while it copied, that there was no room.

## Fix

The controller checks the room first. If the whole image would not fit, it has the host count the blocks that are not zeroes, since a recovery leaves the others out.

My first fix went by the image's allocated size alone. `recovery_that_fits_is_refused_for_its_zeroes.py` caught that it refused a recovery which fits.

## Test

The story of the same name.

## Cost

Such a recovery reads its source twice. The count waits for `upgrade finish`. If it fails, as it does at a bad sector, the recovery is tried as before. So is one whose room something else takes meanwhile, and its error says that the copy has been retired.
