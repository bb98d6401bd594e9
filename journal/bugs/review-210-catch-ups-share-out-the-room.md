# Catch-ups shared out their host's room, and none of them ended

Date: 2027-01-06. Finding: review 210. Status: fixed.

## How it showed

Four standbys each lacked 96 MiB after their host had been away. It had 227 MiB free, and the guests were idle. Each staged a part, and all four then waited for room for good.
Found by a tester of the fix for [mirror 4](mirror-4-catch-up-runs-out-of-room.md), in session 2. The release before that fix does the same.

## Cause

A catch-up frees its space only when it ends, and each looked only at its own.

## Fix

The catch-ups that have run out of room on one drive are listed together (`volume/storage/catch_ups.rs`). One that finds no room is dropped if another there has staged more. It keeps its recovery point,
and begins again once the other has ended, has neither taken room nor asked for it for 20 s, or once somebody has made room. The largest is never dropped for another, so it gets all the room in the end.

The list is only in memory. After a restart the catch-ups run out of room again, and the same rule applies.

## Test

`catch_ups_that_do_not_fit_together_take_turns` in `lab/simulation/tests/standby_space.rs` failed without the fix. `a_catch_up_whose_stream_has_stopped_is_not_waited_for` checks the 20 s.
`catch_ups_share_out_the_room.py` passes.

## Cost

A standby that gives way is compared by hash, which reads its disk on both hosts, is sent again what it had staged, and loses its copies of the backups' change records. That also happens
if another program fills the host for a short time during several catch-ups. One that has staged less than 5 MiB is never dropped.

A standby does not know how much it lacks. So a catch-up that is too large for its host even alone still kept the room, which is [review 333](review-333-oversized-catch-up-keeps-the-room.md).
