# A compute host was safe on an old survey of Nova

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed.

## How it showed

For a minute after the bridge had died, a host was called safe whatever Nova had started there since.

## Cause

Any report of the last 60 s counted, and a report did not say when Nova had been asked.

## Fix

The orders carry the leader's time, and a report names the one after which its survey began. `host wait --safe` and a rollout need a survey that began after their question, and ask for one at once.
Of a bridge of version 10, only a later report is demanded. The moment between the scheduler's choice of a host and its claim in Placement was [covered later](review-1330-openstack-arrivals-and-lost-attachments.md).

## Test

`nova::a_compute_host_is_safe_only_by_a_survey_that_began_after_the_question`.

## Cost

The orders and the bridge's report have new fields. `host wait --safe` and a rollout wait for a new survey of Nova.
