# A large trim stalled its guest while the owner saved old blocks

Date: 2027-01-06. Finding: review 270. Status: fixed.
Found by a tester of the core, in session 2. The fix of mirror 6 had caused it.

## How it showed

A guest was 1 GiB ahead of its async standby, and trimmed what it had written. On a drive that takes 10 ms for a request, the trim, a write and a flush took 82 s.

## Cause

The snapshot of the instant that was being sent saved every owed block under the trim, and all later batches waited for that. Data writes are limited by the size of the staging log, but a trim of any size costs that log almost nothing.
The pins of a promoted copy, from the fix of history 4, had the same flaw.

## Fix

Other requests wait for at most about 8 MiB to be saved for a trim, which is what data writes can overwrite at a time (`Limits::saved_bytes`).

- **An instant** is given up if the trims of one batch would save more. The standby keeps its previous point, and the stream goes on with what is dirty. That is not counted as the standby's error, which could get a sound standby replaced.
- **A promoted copy's pins** may be all that is left of a VM at one instant, so they are not given up. The trim saves their blocks in steps before it is staged, and other writes and flushes go on between the steps.

## Test

`a_large_trim_gives_the_instant_up_instead_of_waiting_for_its_blocks_to_be_saved` in `lab/simulation/tests/outrun.rs`, and `a_large_trim_leaves_little_to_be_saved_while_later_requests_wait` in `promoted_pins.rs`. Both fail without the fix.

## Cost

An outrun standby's next point comes later after such a trim, and its stream reconnects if a read from the snapshot was under way. A guest that outruns its link and also trims that much of every instant keeps its standby from advancing.
`standby_lag` reports that. On a promoted copy with pins, the trim itself still takes as long as its old data takes to copy, and a handoff waits for it.
