# The alert offered a half-copied destination as the newest copy

Date: 2027-01-05. Finding: ownership 10. Status: fixed. Found by the review of 7da652d4.

## How it showed

A handoff was given up, its destination fell behind, and the source was lost during the catch-up. The forced start served a disk that had never existed
(`lab/defects/moves/torn_destination_is_offered_as_newest.py`).

## Cause

A destination counted as whole once it had been prepared for a handoff, and for the rest of its source's epoch.

## Fix

The write that stores a cutover's checkpoint also marks the image as whole. The next stream durably takes the mark back before it writes. A destination without the mark is no
candidate, and is kept if it may be the newest.

## Test

`a_destination_that_was_only_prepared_for_a_handoff_is_no_candidate` in `crates/ownership/tests/roll_call.rs`, and
`a_destination_is_whole_only_from_a_cutover_until_the_next_stream` in `crates/agent/src/copy/tests/inbound.rs`.

## Cost

The state file has one new variant, and a copy's report one new field. A handoff needs no further sync. A destination whose cutover an earlier build has stored lacks the
mark, so it is kept and not offered. An agent of version 8 is judged as before.

## Attempts to break it

The script was run again, and every use of the stored mark was read. A destination that an earlier build had cut over has no mark, so it is not offered after an upgrade. That errs on the safe side.
