# Hosts heard no orders for 30 s after the leader was paused

Date: 2027-01-06. Finding: review 222. Status: fixed.
Found by a tester of the fixes for whole VMs and for waits, in session 2.

## How it showed

A failover took 24 to 35 s in four of five runs in which the leader was paused, although another led after 4 s and all the standbys' hosts were reporting to it. 19d6aebb has the same wait.

## Cause

A long poll is given up when a report to the preferred controller times out. It then goes on through the list of controllers, and could end up at the paused one after the reports had found a sound one. Nothing noticed that silence before the poll's own limit of 30 s.

## Fix

A poll of any controller but the preferred one is given up when that controller fails a health check (`api/failover.rs`).

## Test

`a_long_poll_does_not_wait_for_a_silent_controller_that_is_not_the_preferred_one` in `api`. It failed without the fix. The story depends on a race.

## Cost

A host makes two health checks a second while such a poll lasts, which is until its next report has chosen a controller.
