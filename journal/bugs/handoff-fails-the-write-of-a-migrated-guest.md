# A handoff failed the first write of a guest that had migrated

## How it showed

A guest migrated on a plain `follow/` export, and `move complete` followed. The guest's first write got an I/O error, although nobody else had written.

## Cause

The guest's address had changed, so its write [waited for the source's place](../plain-writers.md). A change of epoch failed every waiting write, because the new owner could not know whether the first client had written.

## Fix

The first fix put the handoff off for up to 5 s while a write waited. That left the error for a source that stays connected longer, and it is gone again.

The source now sends the valid tickets to the destination, after its gate has closed for good and before the cutover. They hold in the very next epoch only, whichever of the two wins that.
A destination ignores tickets that come after it has won, since it may have taken writes. A copy whose gate is closed gives out none, and the waiting agent asks again.

## Test

`plain_writer_changes.py move` and `late-exit` failed before. The model finds a write that fails for no reason if the tickets are left out.

## Cost

The pause of a handoff grows by one connection to the destination, but only if an address has waited within the last minute.

At first the handoff went on if that took more than a second, and the write then failed. `plain_writers_take_turns.py` probably met that on a busy machine, and it did once its agents were stopped at random for up to 1.5 s.
The source now waits for the answer, within the cutover's own time. If none comes, it takes the next epoch itself, in which the tickets hold, and tries again. While an address waits, an attempt also ends if the destination has not confirmed the writer's place.
`exports/slow_destination_fails_a_waiting_write.py` shows it.
