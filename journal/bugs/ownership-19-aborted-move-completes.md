# A move that was shown as aborted completed after a restore

Date: 2027-01-05. Finding: ownership 19 and review 11. Status: fixed for `registry restore` and for a waived source, and open as review 120 for a rollback that nothing announces. Found by the review of 7da652d4. Review 11 was found by the model of roll calls.

## How it showed

A move was aborted while its hosts were cut off, and the registry was restored from a backup that had it under way. It completed. In the model of roll calls, a promotion did the same although its owner had seen the abort, because that owner was waived or set aside.

## Cause

Only the source notes that a move has ended. A roll call kept the move unless it heard that note.

## Fix

`registry restore` leaves every move that is under way out of the history, and a roll call drops a move that the history lacks. The record itself is restored as it was, because the roll call compares it with the owner's notes.

After any cold start, a move is also forgotten if its source's host is waived, or its source has been kept.

## Test

`a_move_whose_abort_no_host_has_heard_of_is_forgotten` in the controller's tests, and `a_promotion_is_forgotten_if_the_owner_that_may_have_seen_it_aborted_is_waived` in `ownership`. Both failed with the fix switched off.
The model's `rare_walks_through_an_exchange` is no longer ignored, and `random_walks_through_a_restore_and_with_proofs_missing` checks that a restored move gets no ending at all.

Three tests had asserted the old rule. `a_move_that_is_under_way_at_the_backup_carries_on` and `a_forced_start_after_a_cold_start_aborts_a_move_that_cannot_have_ended` now start the store cold instead of restoring it, and
assert the same. The first is renamed. `a_move_whose_source_is_lost_is_forgotten_only_if_it_may_have_ended` now expects the move of a waived source to be forgotten.

## Cost

After a restore, a single move must be started again. An evacuation does that by itself. A promotion that is under way at a cold start must be ordered again if its dead owner then has to be waived.

## What remains

If the store's files go back, and no host has heard of the ending, every survivor sees what it would after an ordinary restart of the controller. Forgetting all moves at every cold start would close that, but moves are promised
to carry on through a restart. Showing an ending only once the source has noted it would close it too, but a move whose source is dead or cut off could then never be aborted or fail, and those are the very moves that it concerns. Waiting for any other host to note the ending would not close it, because there may be none that is up.
