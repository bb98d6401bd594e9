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

## Seen once more

On 2027-01-10 the story failed in one of eleven runs, after pins had moved into [layers](../history.md), and in none of seven with the build before. The agents' logs of that run were lost, so its cause is not known.
One way is open in both builds, by reading. A catch-up that has grown too large to leave the log may still be sealed, because that asks only for the room of the image's holes. A log is freed only as a whole,
so the old blocks then find no room, and the pin is given up. In five of the seventeen other runs a catch-up did fill the log, and started over before it was sealed.
The seal should also ask for the room of the blocks that a pin has yet to save. That is not built.
