# A standby that caught up into holes stayed behind, on a host with room for the whole disk

Date: 2027-01-05. Finding: suspicions 12. Status: fixed.

## How it showed

A guest wrote 400 MiB into an empty disk while its standby was away. The catch-up arrived, but was never sealed, although 390 MiB were still free.
Found by the review of 7da652d4.

## Cause

A point was sealed only if the staged blocks and the holes that they fill both fitted, because the staging was freed as a whole.

## Fix

Such a catch-up is now in the spill ([mirror 4](mirror-4-catch-up-runs-out-of-room.md)), and a spill that does not fit twice is freed while it is applied. The image is synced, the index notes the range as applied,
the state names the longer index, and only then is the range punched. So sealing needs 10 MiB. A file system that cannot punch holes still needs room for both, and the standby then waits with its old point.

The new test also found that a crash just after the move left the journal's files behind, with all their space. They are now removed when the spill is opened.

## Test

`a_catch_up_into_holes_needs_its_room_only_once_and_survives_a_crash_while_it_is_applied` in `lab/simulation/tests/standby_space.rs`. It failed with the fix switched off.

## Cost

A few more syncs for each half of the free space, only where the room is short. The spill's index has a new kind of record in file format 4. Older indexes are read as before.
