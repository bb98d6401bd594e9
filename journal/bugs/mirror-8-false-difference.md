# A verification could find a difference between equal copies

Date: 2027-01-05. Finding: mirror 8. Status: fixed. Found by the review of 7da652d4.

## How it showed

With a replica that had dirty blocks and a guest that wrote, `disk verify` now and then raised `copy_differs` for sound copies.

## Cause

The backlog was unlocked between the planning of a round and the closing of a step. A write in between was queued and cleared its block's dirty bit, so the block was compared before it was sent.

## Fix

The step is closed under the round's own lock.

## Test

The race had no storage operation inside it at which the simulation could interleave. So closing a step now asserts that the mirror queue is empty, which every test that verifies exercises.
`verify_finds_a_false_difference.py` exits 0.

## Cost

None.

## Attempts to break it

The closing of a step was read against writes that join the queue meanwhile. It holds the backlog's lock, so none can. The race was not tried on a release build.
