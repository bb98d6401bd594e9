# The lag alert was late after the leader had changed or paused

Date: 2027-01-05. Finding: controller 21 and promises 8. Status: fixed. Found by the review of 7da652d4.

## How it showed

If the leader died with a disk's owner, `standby_lag` came 8.2 to 8.5 s later, where 7 s is promised. After a restart or a pause of the controller it came at 9.5 s, and `alerts` did not answer meanwhile.

## Cause

A leader raised no new lag alert until the owner had reported, or until it had listened for 5 s. `alerts` waited as long.

## Fix

That grace is now 1.5 s, which with the half second between two checks makes the promised 2 s. After it, the alert fires on the lag's upper bound, whoever is silent. `alerts` stops waiting for silent hosts
as soon as there is a lag alert to show.

## Test

`a_new_leader_shows_a_lag_alert_before_it_can_call_the_silent_owner_down` in `crates/controller/tests/api/standbys.rs`, and the scripts `lab/defects/registry/lag_alert_is_late_when_leader_dies_with_owner.py` and
`lab/defects/reports/lag_alert_is_late.py`.

## Cost

An owner that needs more than 1.5 s to reach a new leader, and whose last figure is over 5 s old, now causes a short alert although its standby is well. In a leader's first 5 s, `alerts` may show a lag
alert without the `host_down` that explains it.

## Attempts to break it

Each of three controllers was paused, killed and stopped in turn beside a sound async standby, and none of the nine faults raised a lag alert. The two API tests that depend on the grace passed 96 of 96 runs on a machine with five times
as many runnable threads as cores. A large fleet, which may need longer to reach a new leader, was not tried.
