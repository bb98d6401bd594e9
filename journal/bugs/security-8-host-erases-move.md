# Any host could make the move of another disk vanish

Date: 2027-01-05. Finding: security 8. Status: fixed. Found by the review of 7da652d4.

## How it showed

A host began a generation, and reported an invented copy that had seen a later record. The held move was forgotten (`lab/defects/security/host_erases_other_disks_move.py`).

## Cause

Any copy's word showed that a record was outdated.

## Fix

If the owner is certainly the latest, only the copies that the record or the owner names, or that have a proof, count for that. The roll call would not have waited for any
other. If the owner is in doubt, every copy still counts, because an unlisted replica may then be the only witness of a rollback.

## Test

`a_stranger_cannot_have_the_move_of_a_sound_owner_forgotten` in `crates/ownership/tests/roll_call.rs`.

## Cost

None.

## Attempts to break it

The script was run again, and the rule was read. Nothing was found.
