# A hostile guest could stop the other guests of its thread

Date: 2027-01-05. Finding: exports 6. Status: fixed. Found by the review of 7da652d4.

## How it showed

A guest forged the lists of unanswered requests in its 16 rings, with 1,024 invalid writes of 31 MiB in each, and reset its device. A neighbour's read of one block had no answer in 30 s.

## Cause

Before a ring stops, its unanswered requests are run one after another. That loop never yielded while they failed at once, and each of them copied its payload first.

## Fix

The loop yields after each request, so a neighbour waits for one copy at most, as it does for a valid write of that size.

## Test

`stopping_a_ring_with_unanswered_requests_gives_the_threads_other_guests_their_turns` in `crates/vhost/tests/vhost/restarts.rs`, and `lab/defects/security/hostile_guest_stops_neighbours.py`.

## Cost

None.

## Attempts to break it

The code was read again, and no hole was found. The test fails without the fix.
