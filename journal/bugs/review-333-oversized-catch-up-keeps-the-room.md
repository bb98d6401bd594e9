# A catch-up that is too large for its host keeps all the room, and the host's other standbys stay behind for good

Date: 2027-01-06. Finding: review 333. Status: fixed.

## How it showed

A standby lacked 192 MiB on a host with 147 MiB free. It staged what fitted, and waited. Another standby there, which lacked 32 MiB, stayed behind although the guests were idle.

Found by a tester of the fix for review 210, in session 2.

## Cause

The largest catch-up was never dropped, and a standby does not know whether its catch-up can end.

## Fix

A catch-up that has got no further for 20 s, in which the others have given way, is dropped as soon as another copy on its drive is refused room. It keeps its recovery point and its `standby_error`.
It begins again once the drive has 5 MiB more room than it had, or after an hour, in case it has become smaller.

## Test

`a_catch_up_that_cannot_end_steps_aside_once_another_copy_waits` in `volume/storage/catch_ups.rs` checks the rule. The story failed without the fix, and passes.

## Cost

The dropped standby is compared by hash, and is sent again what it had staged. That also happens if another program keeps the host full for 20 s during a catch-up.
Each of its later tries that fails holds the others up for 20 s.
