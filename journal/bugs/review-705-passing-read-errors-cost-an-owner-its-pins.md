# A drive that failed reads for a moment cost a promoted standby its common point

Date: 2027-01-06. Finding: review 705. Status: fixed. Found by the fixer of review 400, in session 3, and reproduced in session 4.

## How it showed

One disk of a protected VM had been handed to its standby. For three seconds that host could not read a block which the guest was about to overwrite. When the other disk's owner died, `vm recover` found no common point.

## Cause

Since [review 432](review-432-refused-writes-cost-an-owner-its-pins.md), an owner that could not save an old block tried once more, at once, and then gave its pins up. A fault of a few milliseconds outlasts both tries.

## Fix

An owner is as patient as [a standby](review-400-passing-read-errors-cost-the-standby-its-points.md). It tries again four times a second, and gives its pins up only when it has failed for 25 s (`volume/replica/standby/promoted.rs`).
The guest's write waits meanwhile. As before, a drive that refuses all writes fails that write and keeps the pins, and a lack of space costs the pins at once.

## Test

`an_owner_keeps_its_cut_while_its_drive_fails_reads_for_a_while` in `lab/simulation/tests/promoted_pins.rs`. It and the story were seen to fail without the fix.
`an_old_block_that_stays_unreadable_does_not_stop_a_guest` guards the other side.

## Cost

A real bad sector under a pin, or in the pins' own files, stops the guest's writes once, for 25 s, where it used to cost them nothing. That can happen only between a promotion and the VM's next common point.
