# A slow forwarded request was begun again for ever, and a dead connection was kept for 8 s

Date: 2027-01-05. Finding: exports 5, controller 25. Status: fixed.
Found by the review of 7da652d4.

## How it showed

A forwarded write whose sync took 9 s, or whose data needed 13 s on the link, was never answered. A connection that had gone silent stalled its guest for 8 s.

## Cause

The connection to the owner was judged by whole replies, with one limit of 8 s. That was too short for a slow request and too long for a dead connection.

## Fix

A connection is alive while bytes cross it in either direction (`agent/export/silence.rs`). While requests wait, the owner is pinged with a read of no bytes, which every version refuses
without its device. After 2 s with no byte the connection is replaced. An owner that has 256 requests or 32 MiB reads no ping, so at half of that load the limit is 8 s.
Each replacement doubles the limits, up to 64 times, until every request has been answered. A wrong verdict costs a retry, which the sessions' numbers make safe.

The old limit also ended a session whose copy had been closed, and one whose guest had been fenced while the gate was shut. The owner now ends the first itself, and the record ends the second.

## Test

`a_slow_request_is_not_begun_again_while_its_owner_shows_signs_of_life` and `a_connection_that_has_gone_silent_is_soon_replaced` in the agent. Both were seen to fail with
the pings and the count of bytes switched off and the limit at 8 s.

## Cost

One more descriptor for each forwarded connection. A request that is answered within 500 ms causes no ping. No format has changed.
