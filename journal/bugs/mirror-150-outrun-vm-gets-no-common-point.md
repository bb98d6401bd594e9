# A protected VM got no common point while its guest outran the link

Date: 2027-01-06. Finding: review 150. Status: fixed.
Found by the fixer of [mirror 6](mirror-6-outrun-standby.md), as the remainder of that fix.

## How it showed

A guest wrote one of its two disks at twice what the link carried. Each standby advanced, but the VM stayed `seeding`.

## Cause

A cut was marked only in a mirror queue, and an outrun stream has none. Its instants began wherever the previous one had ended.

## Fix

An outrun stream of a protected VM waits for a cut before it freezes its backlog, and the cutter takes one when every stream is caught up or is waiting so. The stream waits only while all the others are caught up or are sending
instants too, so a sibling that is silent or in its first pass does not hold it up.

A cut lies among the staged writes, but a backlog can be frozen only between batches. Forcing a batch to end at the cut would have changed the guest's path. Instead the backlog is frozen just before the cut, and keeps the writes
from there to the end of the cut's batch in memory, as the instant's *tail*. The stream sends the instant and its point, and then the tail with the cut's mark and another point. The standby sees an ordinary cut after an ordinary catch-up,
so the protocol is the same. The stream holds the cut until then, so no later cut displaces the siblings' pins.

## Test

`an_outrun_standby_passes_through_cuts_that_lie_among_staged_writes` in `lab/simulation/tests/outrun.rs` compares each common point with the disk at its cut, and fails without the fix. The story covers the cutter.

## Cost

Each instant begins up to a quarter of a second later, and the outrun disks of one VM advance at the pace of the slowest. A tail holds about as much memory as the staging log, and its blocks are sent again with the next instant.
With two outrun disks, the lag of the first common point was shown as unknown for one step, because a standby names the common point only after a cut of its own.
