# A failover that is called off makes an evacuation fail

Date: 2027-01-06. Finding: review 794. Status: [fixed later](review-813-one-order-steers-anothers-move.md). Found by a tester of the fixes of review 630 to 634.

## How it showed

A host was paused during its evacuation, and reported again just after its automatic failover had begun. The failover was called off. The evacuation then failed, and its moves said that the standby was promoted instead, although none was. No data was lost.

## Cause

A promotion aborts the move that is in its way. An evacuation takes every aborted move for an operator's wish to leave that disk where it is.

## Why it is open

No fix was tried. The move would have to be stored as withdrawn, which the disk's record allows only for a prepared move. Ignoring every abort by a promotion would also make a return or `vm move` undo an operator's `standby promote`.
