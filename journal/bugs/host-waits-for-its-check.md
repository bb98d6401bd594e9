# A host that waited for a check or a wave was treated as down

Date: 2027-01-10. Status: fixed. Found by a model, testing rollouts.

## How it showed

Its sync standbys stayed excused for hours, so a failover was refused. It also failed as not back in time when another host's agent restarted.

## Cause

The turn did not say that its host had come back, and every turn with a place was excused.

## Fix

The turn stores when the host was back. From then on its standbys are treated as those of a host that is done, and only a lack of its own fails it. A host that an earlier wave holds back has no excuse. A failover may use either.

## Test

`machine::tests::a_host_that_was_back_in_time_fails_only_for_a_fault_of_its_own` in `tidewater-policy`, and the two stories of the standbys.

## Cost

One field of a turn, which needs `upgrade finish`. A check begins one report later.
