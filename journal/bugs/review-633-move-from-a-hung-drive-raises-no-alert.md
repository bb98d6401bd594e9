# A move from a hung drive raised no alert

Date: 2027-01-06. Finding: review 633. Status: fixed. Found by a tester of moves, standbys and evacuations, in session 4.

## How it showed

The source's file system was frozen after the move had begun. The move stayed in `mirroring` for as long as it was watched, which was 80 s, and no alert fired.

## Cause

An agent probed a drive only if a guest's request or a new copy was waiting for it.

## Fix

It also probes a drive every 5 s while a move is leaving it, so `drive_unavailable` fires within about 15 s. The move goes on waiting, because it may fail only when it has no contact with its peer (P21), and failing would not free the disk.

## Test

`a_drive_that_hangs_under_a_move_and_an_idle_guest_raises_an_alert` in the acceptance tests, which failed without the fix.

## Cost

One sync of a directory every 5 s on each drive that a move is leaving, including a prepared move. It was not measured.
