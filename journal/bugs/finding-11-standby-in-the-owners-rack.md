# A new standby went to its owner's rack while a move was prepared

Date: 2027-01-08. Findings: finding 11. Status: fixed.

## Cause and fix

Placement kept a standby out of one rack: that of the move's destination if the disk had a move, and otherwise the owner's. A prepared move may wait for days or be cancelled, so the disk and its standby shared a rack for that long.

Placement now avoids both racks. While the move is only prepared, the owner's counts for more, unless the standby is being evacuated too and so takes over only after the move (`Constraints` in `planner/placement.rs`).

## Test

`preparations.rs` in the planner's tests, and the story `rollouts/preparation_puts_a_standby_in_the_owners_rack.py`.
