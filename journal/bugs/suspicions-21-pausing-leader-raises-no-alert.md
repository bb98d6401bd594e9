# A leader that kept pausing raised no alert for a dead owner

Date: 2027-01-05. Finding: suspicions 21. Status: fixed. Found by the review of 7da652d4.

## How it showed

The leader paused for 3.5 s in every 7 s. An owner had been dead for 49 s, and neither `host_down` nor `standby_lag` had fired.

## Cause

Each pause made the leader count every host's silence from zero, and it never got to 5 s.

## Fix

A pause is left out of a host's silence, and the periods around it add up. Only periods of 1.5 s or more count, and the present one must be that long too, so a host that has returned during a pause is
heard before it is called down. The count for an automatic failover still begins again after a pause, because waiting is the safe choice there. [The lag alert](controller-21-lag-alert-late-under-new-leader.md) needs only 1.5 s.

## Test

`a_leader_that_keeps_pausing_finds_a_silent_host_down_but_not_just_after_a_pause` in `crates/controller/src/fleet/mod.rs`, and `lab/defects/registry/stuttering_leader_raises_no_alert.py`.

## Cost

None.

## Attempts to break it

The code was read again, and no hole was found. The test fails without the fix.
