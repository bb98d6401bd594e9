# A command went on retrying for 12 s although its outcome could not be known

Date: 2027-01-06. Finding: review 401. Status: fixed.

## How it showed

In `torture --mix vms`, most of the slowest recoveries followed a restart of the embedded registry. A command that was under way then hung for up to 12 s before it exited with 3.
That is a large part of the 30 s in which the test wants a new image of each VM. Found by the fixer of [review 403](review-403-export-waits-for-the-common-point.md), while looking for the cause of a `NoRecovery` in CI.

## Cause

After a cold start, a controller does not repeat a change whose earlier try may have been forgotten. It said so with status 503, as it does for troubles that pass, so the client kept asking.

## Fix

That response has the header `Tidewater-No-Retry`. The client then waits only for the tries that are still under way, and reports the unknown outcome as before. Older clients ignore the header.

## Test

`a_client_stops_once_no_retry_can_tell_the_outcome` in `controller/tests/api/failover.rs`, which fails without the header. `a_replaced_registry_repeats_a_retried_change_only_if_it_is_idempotent` now also checks which response has it.

## Cost

A first try that arrives late, within those 12 s, could have told a later retry the outcome. The command has now exited with 3 by then.
