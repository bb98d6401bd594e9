# A command waited for ever for an answer that was lost on a live connection

Date: 2027-01-05. Finding: review 170. Status: fixed.
Found in session 1, while the defects from the review of 7da652d4 were being reproduced.

## How it showed

`standby promote` waited for over 700 s when a relay withheld its answer and kept the connection open.

## Cause

A try lasts as long as its controller passes health checks, and those go over other connections.

## Fix

A request that has had no response for 30 s is sent again, and then after twice as long each time (`api/failover.rs`). The earlier tries go on, and the first final response counts. A change carries its
request id, so it is made at most once, as when a second controller is asked.

`disk verify` was at first left out, as [review 171](review-171-verify-waits-for-a-withheld-answer.md).

## Test

`a_request_is_repeated_if_a_healthy_controllers_response_never_arrives` in `api`. It was seen to fail with the fix switched off.

## Cost

A command that waits for an hour sends its request six more times.
