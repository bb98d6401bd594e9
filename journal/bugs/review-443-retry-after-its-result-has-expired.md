# A retry was decided anew after its stored result had expired

Date: 2027-01-06. Finding: review 443. Status: fixed. Found by a tester of the core, in session 3.

## How it showed

The leader's clock jumped two days ahead during a slow `disk create --from`. The command repeated its request, and exited 1 because the name was taken. In a test, a repeated deletion removed a newer disk of the same name.

## Cause

The leader deletes a request's result after a day on the wall clock, and nothing recorded that it had. Measuring the day on the monotonic clock would not have helped a command that really runs for longer.

## Fix

Before it deletes results, the leader stores the revision up to which they may be missing. A retry whose first try began before that revision, and that finds no result, gets status 503 and changes nothing.
The revision is kept among the results, under a reserved id, so no format changes.

A client of the HTTP API that does not send the registry's mark with its retries was still protected only for the day, which was [review 698](review-698-retry-without-a-mark.md).

## Test

`a_retry_whose_result_has_expired_is_not_carried_out_again` in the controller's API tests, which was seen to fail without the fix.

## Cost

The leader looks through the results every two seconds instead of every minute, and makes one more write when it finds any that have expired.
