# An evacuation waited in silence for a replacement that could not be reached

Date: 2027-01-05. Finding: controller 15. Status: fixed.
Found by the review of 7da652d4.

## How it showed

After 90 s it was still running, with another host free, nothing blocked and no alert.

## Cause

A replacement counted as under way for as long as its host was up, and the alerts looked only at the standby itself.

## Fix

The leader notes since when a replacement's stream has been failing. As with a move, the planner chooses another host once that has lasted ten seconds and as long as starting over would.
Hosts that have failed are avoided for ten minutes, so that it does not go back and forth. Until then the disk is listed as blocked, with the cause.

`move_stuck` now also fires for any disk that has been blocked for a minute: by such a replacement, by the lack of a host, or by an owner that does not serve. The disks of one host share that alert.

## Test

`a_replacement_that_cannot_be_reached_is_blocked_and_then_redirected` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

A return that waits for its host raises `move_stuck` after a minute. A new leader counts these times from zero.
