# Eleven of two million walks through an exchange of standbys break a promise

Date: 2027-01-05. Finding: new, in the model of roll calls. Status: fixed. The last four walks, review 11, were [dealt with later](ownership-19-aborted-move-completes.md). None has been shown on the real binary. Found by the model of roll calls.

## How it showed

`random_walks_through_an_exchange` failed with `TIDEWATER_MODEL_DEPTH=2`. No walk has two writers, serves old data, or leaves a false in-sync mark. Each needs a rollback.

## Cause

All are defects of the shipped rules, and the model is unchanged. Only the first came with the exchange of standbys.

| seeds | cause |
| --- | --- |
| 239869, 348118, 457341, 859332, 1392268 | A replacement that has been called off is discarded, but keeps its stream while guests may wait for it. If the owner was lost meanwhile, nothing kept that copy. It was deleted, or was out of reach of `disk recover`. |
| 690150 | A failover under a provisional record kept the former owner, but discarded the replacement. The owner had been rolled back, so the replacement alone had its last acknowledged write. |
| 213249 | A forced start forgot a move whose destination was silent, but not one whose destination could not be opened. A promotion that had completed could then be aborted. |
| 1141306, 1162089, 1878859, 1958823 | The registry forgets that a promotion was aborted during its cutover. Only the owner knows, and it is waived or has been set aside by a forced start. The standby's open request then completes the promotion. |

## Fix

A roll call that finds the owner lost, and no standby in sync, keeps each awaited copy that may hold data. A failover under a provisional record keeps the replacement.
A destination that cannot be opened counts as unheard.

The last row is open. No write is lost in those walks, because the owner has not opened its gate again. A roll call could forget every move whose owner is unheard, but would
then also drop a failover that is under way because that owner is dead.

## Test

In `ownership/tests/roll_call_model`: `a_cancelled_replacement_is_kept_when_its_owner_is_lost`, `a_failover_under_a_provisional_record_keeps_the_replacement` and
`a_forced_start_forgets_a_move_whose_destination_cannot_be_opened`. `rare_walks_through_an_exchange` is ignored, and prints each open walk.

## Cost

An operator has one more kept copy to discard in the first two cases.

## Attempts to break it

On the real binary, a failover under a provisional record keeps a replacement that the record knows, and `disk recover` finds its last write. One that the record had
forgotten was not kept: see `new-forgotten-standby-expires-after-failover.md`. The other two fixes were only read, and no way round them was found.
Both new reasons to keep a copy need a lost or unconfirmed owner, so neither raises an alert in ordinary use.
