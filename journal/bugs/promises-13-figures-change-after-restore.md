# A finished move's figures changed after a restore

Date: 2027-01-05. Finding: promises 13. Status: fixed. Found by the review of 7da652d4.

## How it showed

A backup was taken just after a promotion. The move was shown, and after a restore it had fewer bytes and a shorter pause.

## Cause

An ended move's figures rise until they are first shown, and a backup could hold the earlier ones.

## Fix

A backup is taken by the leader if there is one, which first makes the figures of all ended moves final. A move that ends in between, or any recent one if no controller leads, is left out, since a restore may forget a move.

A snapshot of the store that is taken in that moment still has the earlier figures, which was the defect "review 180". Forgetting such moves at every cold start would fix it. But an ordinary restart of
a controller is a cold start too, and `move wait` would then lose a move that had just completed.

## Two attempts at review 180 that failed

Both had the source's host repeat the last figures of its 64 latest moves in every full report. A new leader listened for those of any completed move that was not final, however old, and made them final at once.
The first took the figures from earlier reports, and the second from the end of the handoff itself. With either, the story showed about 120 bytes more before the snapshot was put back than after, with the same pause.
Where those bytes come from was not found. They may be the destination's count, or a report that the source made between the cutover and learning its result. Neither attempt was kept.

Making the figures final in the transaction that ends the move would pass the story. But `pause_ms` would then leave out the destination's sync and the commit, which is a worse answer for every move.

## The third attempt, which holds

Date: 2027-01-10. The figures no longer rise. They are the higher of two things that do not depend on when they are read: what the move's ending has stored, and the source's last report. They are stored once.
The earlier attempts also mixed in whatever else the leader had heard since the ending, which a new leader cannot repeat. The agent repeats its 64 latest last reports in each full report, as in those attempts.
A move that did not complete has no last report, so its figures are final with its ending.

Showing the move as unfinished until the source has reported was rejected, since `move wait` would then depend on a host that the disk has left. If the source's agent has restarted too, the promise's exception applies.

## Test

`moves::a_restore_shows_the_figures_that_were_shown_after_its_backup` in the controller's API tests, and `lab/defects/moves/ended_move_changes_its_figures.py`. Each was seen to fail without the fix.

## Cost

A backup passes through the leader, and waits up to 4 s for one. It waits up to 0.3 s for the source of a move that has just ended.
