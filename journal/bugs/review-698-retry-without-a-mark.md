# A retry without the registry's mark was carried out again after a day

Date: 2027-01-06. Finding: review 698. Status: fixed. Found by the fixer of [review 443](review-443-retry-after-its-result-has-expired.md), by reading, and reproduced in session 4.

## How it showed

A client of the HTTP API repeated a deletion with the same key, after the result had expired. That deleted a newer disk of the same name.

## Cause

A retry without `Tidewater-First-Mark` was taken to be younger than every expired result.

## Fix

Its first try is now taken to be as old as the registry, as it already was for cold starts. If it finds no result, and any result has expired, it gets status 503 and changes nothing. The API's description now tells clients to send the mark.

## Test

`a_retry_whose_result_has_expired_is_not_carried_out_again` in the controller's API tests has a retry without the mark too. That was seen to fail without the fix.

## Cost

Once any result has expired, such a client cannot retry a change whose first try never arrived. It is told that the outcome is unknown. The same goes for its first try, if a controller has to forward that twice because the leader has changed. The command line sends the mark.
