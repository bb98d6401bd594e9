# A kept copy was discarded unseen while the owner was down

Date: 2027-01-06. Finding: review 660. Status: fixed.

Found by a tester of the operator's tools, in session 4, while trying to break the fix of review 719, which had caused it.

## How it showed

A host had a kept copy, and a new standby beside it. While the owner's host was down, an operator ran the two commands of the alert `copy_kept`. `disk recover --from` read the standby, and `disk discard-copy` then deleted the kept copy,
which had the only good version of a block (`lab/defects/ownership/kept_copy_is_discarded_unseen_while_the_owner_is_down.py`).

## Cause

While the owner does not serve, a recovery preferred any copy of a later epoch to the kept one. A discard takes only a stale copy before the kept one.

## Fix

Only a stale copy is preferred, so the two commands mean the same copy. The standby is still read without `--from`.

## Test

`a_kept_copy_is_recovered_from_before_a_standby_beside_it_while_the_owner_is_down` in `lab/acceptance/tests/acceptance/verifying.rs`. It failed without the fix.

## Cost

None.
