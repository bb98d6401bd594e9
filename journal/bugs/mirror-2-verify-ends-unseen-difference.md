# A verification ended `copy_differs` without having compared the blocks that differ

Date: 2027-01-05. Finding: mirror 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

The verification that followed a repair exited 0 while the blocks still waited to be sent, and a restart of the owner then forgot them. It also exited 0 for a damaged block
of which the guest kept rewriting one sector. Both standbys were promoted, and served wrong bytes.

## Cause

A verification left out every block that was dirty, or that the stream touched during its step. Finding no difference in the rest counted as equal.

## Fix

A block that the guest writes in part is now compared. The step keeps the data that it has read, and lays those writes over it. Sending such a block whole would have been
simpler, but would overwrite what may be the only good version. So a step leaves out only blocks that the replica gets whole.

If a replica is known to differ and no difference is found, the owner then waits for a *settlement*: a moment at which nothing is left to copy, followed by a durable recovery point and a
saved checkpoint. The verification fails if the replica makes no progress for 30 s, and the difference then stays. The controller ends only a difference that was stored before the
verification began. A repair's marks stay in memory: if they are lost, so is the settlement, and the next verification finds the blocks again.

## Test

`a_block_that_the_guest_keeps_writing_in_part_is_compared_all_the_same` and `a_repair_is_settled_only_once_the_standby_has_its_blocks_for_good` in the simulation, and
`verifying::a_difference_ends_only_once_its_repair_has_reached_the_replica`. `repair_is_forgotten_after_alert_ends.py`, also with `dies`, and `verify_ends_alert_for_busy_block.py` exit 0.

`a_verification_leaves_out_only_the_blocks_that_were_written_during_their_step` wrote 512 bytes of each block, and so required the defect. It now writes whole blocks, and its checks are unchanged.

## Cost

The verification after a repair lasts until the repair has arrived. A replica that cannot catch up keeps its alert. An open step holds up to 5 MiB. No format changes.

## Attempts to break it

The settlement was read against a stream that breaks while it is awaited, and a difference that is found meanwhile. The first fails the verification, and the second keeps the owner's note.
