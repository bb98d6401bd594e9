# Judging a read deadlocked a move and its guest

Date: 2027-01-09. Found by: a whole run of the tests. Status: fixed.

## How it showed

With no fault, a guest's request and a move's stream both waited for ever. `fio_verifies_through_twenty_moves_without_an_error` showed it again in one of 40 runs, and the stream's thread was then in a nested `block_on`.

## Cause

A stream polls several reads on one thread. One of them raced with a guest's write, so its checksum did not match, and it blocked that thread to read again under the range. By reading, a write held that range while it was queued behind another of the thread's reads, which nobody polled any more.
[The earlier fix](checked-reads-deadlock-behind-a-write.md) had freed the checksums' ranges, but not the file's own.

## Fix

The second read runs on a new thread, and the first thread goes on polling. It blocks as before only if no thread can be started, or in the simulation.

## Test

That test, which meets the race only now and then. There is no test that forces it.

## Cost

One short-lived thread for each read of a stream that races with a write.
