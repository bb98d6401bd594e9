# A catch-up cost a protected VM its common point, on a host with room for both

Date: 2027-01-06. Finding: review 211. Status: fixed.

## How it showed

A guest outran the link, and its standbys' host had room for one and a half times what it overwrote. The VM's common point was given up, and after the owner's death `vm recover` failed.
Found by a tester of the fix for [suspicions 12](suspicions-12-catch-up-into-holes.md), in session 2. The release before that fix loses the point too.

## Cause

Applying a spill saves the old blocks in the pin's undo file. The spill was freed on the way only if the image's holes needed the room, so these blocks took their space twice.

## Fix

A spill is freed on the way whenever the room is short, whatever takes it (`Replica::apply_spill`). Readers of the standby gain by that too.

## Test

`a_catch_up_makes_room_for_its_vms_common_point_while_it_is_applied` in `lab/simulation/tests/standby_space.rs` failed without the fix. `instant_costs_a_vm_its_common_point.py` passes.

## Cost

A few more syncs on a host that is short of space. The undo file keeps its room for as long as the common point stands still. If the next catch-up does not fit beside it, the standby now waits
with `standby_error` until room is made, where it used to advance without a common point. The point is still given up if the undo files themselves find no room.

## Four more ways

On 2027-01-10 the story failed in one of eleven runs, and the agents' logs were lost. So it is not known which way that run took. Every check of room on a standby counted the image's holes, and none counted what a pin must save:

| way | now |
| --- | --- |
| A catch-up that could no longer leave the log was sealed. A log is freed only as a whole, so the old blocks found no room. | It starts over, and goes to the spill. |
| Later writes took the room while a sealed catch-up was being folded. | They wait. |
| A spill was sealed with no room for its first step. | It waits. |
| A trim takes no room in the log, but all its data was saved before any was freed. | It is applied in steps of 1 MiB of data at most. |

All checks now go through `Replica::expect_room_to_fold`. Each way has a test in `standby_space.rs`, and all four lost the point without the fix.
A pinned standby needs room for its unfolded log once more, and for one step of a trim. The first fix asked 5 MiB for that step, which is more than placement leaves on a small host, so a rollout's standbys hung there. The step is now an eighth of the headroom.
The room is not promised against other writers on the drive, and a trim of a thick image frees none.
