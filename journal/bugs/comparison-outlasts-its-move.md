# A comparison outlasted its move

Date: 2027-01-09. Found by: a review of the journal's remainders. Status: fixed.

## How it showed

After a move to the standby was aborted, its owner read on to the end of the disk. While the standby's replacement was out of reach, such a move stayed queued, whatever its `--give-up`.

## Cause

A comparison never looked whether anybody still waited for it. It also failed as a whole if any replica could not be compared.

## Fix

An owner drops a comparison that its orders no longer list, and a stream ends one for which nobody waits after its present step. A difference that was found until then is stored. A repair still runs to its end.

While a promotion is queued, only its own standby must be compared. Counting the time towards `--give-up` was rejected, because it would fail a move whose two ends are sound. `disk verify` still fails meanwhile, and names the copy that was left out.
Such a move begins 3 s later than another.

## Test

The story of the same name, with `abort` and with `replacement`.

## Cost

A move to the standby begins 3 s later than another.
