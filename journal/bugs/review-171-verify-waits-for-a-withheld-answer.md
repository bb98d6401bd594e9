# `disk verify` waited for ever for an answer that was lost on a live connection

Date: 2027-01-06. Finding: review 171. Status: fixed. Found by the fixer of review 170, in session 2.

## How it showed

A relay withheld the answer and kept the connection open. The controller stayed healthy, so the command never ended.

## Cause

Other commands [repeat a request whose answer is slow](new-command-waits-for-a-withheld-answer.md). This one did not, because each try would have compared the copies anew.

## Fix

The tries of one request now share one comparison and its result (`controller/verifications.rs`). So the command is repeated like every other, and its special case in the client is gone.

## Test

`the_tries_of_one_verification_share_one_comparison` in `controller/tests/api/disks.rs`, which failed without the fix. `a_request_is_repeated_if_a_healthy_controllers_response_never_arrives` in `api`
covers the repeating.

## Cost

A controller keeps the latest 256 results in memory. A controller of version 8 does not share the work, so during an upgrade it orders one more comparison after 30 s, and then after twice as long each time.
