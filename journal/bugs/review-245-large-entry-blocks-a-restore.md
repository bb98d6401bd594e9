# A backup of the registry with a large entry could not be restored

Date: 2027-01-06. Finding: review 245. Status: fixed.

Found by a tester of the operator's tools, in session 2.

## How it showed

The history had an evacuation whose entry was over 512 KiB, after a smaller one. `registry restore` exited 1, because a transaction was over the limit
(`lab/defects/moves/large_evacuations_block_a_restore.py`).

## Cause

The restore filled each transaction to half of its limit, and noticed that only after it had added one more entry.

## Fix

An entry joins a transaction only if `Transaction::can_join` says that it fits.

## Test

`entries_that_do_not_fit_one_transaction_together_are_restored` in `crates/controller/src/store/backup.rs`. The story takes a minute.

## Cost

None.
