# A paused return holds up `vm move` and preparations

Date: 2027-01-06. Finding: review 795. Status: [fixed later](review-813-one-order-steers-anothers-move.md). Found by a tester of the fixes of review 630 to 634.

## How it showed

A return was paused while its host was down, and that host came back. `vm move` was then refused because of the return's queued move. A preparation of the disk's present host said `prepared`, and had copied nothing. An evacuation of that host completed.

## Cause

A paused return queues its moves once its host is up. The fix of review 634 gives way only while the return has no move of the disk, and a preparation leaves out every disk that has another move.

## Why it is open

No fix was tried. A queued move would have to give way as a prepared one does, which changes the rules of the disk's record. Aborting it instead would leave the disk out of the return.
