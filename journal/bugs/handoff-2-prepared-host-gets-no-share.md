# A host whose evacuation was only being prepared got 1 byte a second of its rack's cap

Date: 2027-01-05. Finding: handoff 2. Status: fixed. Found by the review of 7da652d4.

## How it showed

Another host's move filled the cap, and the controller then died. A guest on the first host began to write to a disk in another rack, and hung.

## Cause

Background streams got only what moves left, which could be nothing, and only a controller can raise a grant.

## Fix

No grant is below a hundredth of the cap, which is what an idle host has. In a rack with more than ten senders that floor is lower, so that all floors together take at most a tenth.

## Test

`a_host_with_only_background_streams_keeps_a_share_beside_a_move_that_fills_the_uplink` in `controller/planner/grants.rs`, and `lab/defects/moves/guest_on_prepared_host_hangs_without_controller.py`. Each was seen to fail without the fix.

## Cost

Moves lose up to a tenth of a rack's cap while other hosts in that rack are being prepared.
