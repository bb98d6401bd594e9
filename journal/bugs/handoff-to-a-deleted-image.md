# A move handed a disk to a deleted image

Date: 2027-01-09. Found by: independent review of the design, and independent testing of reports. Status: fixed.

## How it showed

The image of a move's destination, or of a prepared copy, was deleted. The handoff took place all the same, and later flushed writes died with that agent.

## Cause

The deletion only fed the report. No step of a handoff asked.

## Fix

The destination looks for damage when it prepares, and again in the cutover, and refuses the disk. The leader fails a move to a deleted image, and an evacuation then copies anew.
A destination of version 10 does neither.

[survivor](../survivor.md) has the rule and its cost.

The first story waited for `disk show` to name the deletion, which it now does only until the move fails. It also goes on once that copy has been given up, and its verdict is unchanged.

## Tests

- `a_replica_with_a_damaged_image_is_not_handed_the_disk` in crates/agent
- `evacuation_hands_a_disk_to_a_failed_copy.py`, `move_hands_a_disk_to_a_deleted_image.py` in lab/defects
