# A command exited 1 after its change, because its certificate was rejected later

Date: 2027-01-06. Finding: review 441. Status: fixed. Found by a tester of the core, in session 3.

## How it showed

An operator's certificate expired while `disk create --from` or `move start --wait` ran, and the controller was then restarted. The command exited 1, although the disk was made or the move completed.

## Cause

The client took every TLS alert for a final refusal, even after a try that may have arrived. A wait passed the refusal of a poll on as that of its job. The controller also refused a retry for a revoked
certificate or a slow body before it had looked for the result of an earlier try.

## Fix

A rejected certificate is a refusal only if no try of the change can have arrived. Only the alerts that are about certificates count as rejections. A refused poll ends a wait with exit 3.
The controller answers those two kinds of retry with status 503.

## Test

`a_rejected_certificate_does_not_refuse_a_change_that_may_have_arrived` in `crates/api`, `a_retry_is_not_refused_for_a_revocation_because_an_earlier_try_may_have_taken_effect` in the controller's API tests, and
`a_wait_whose_certificate_is_revoked_exits_3_because_its_move_goes_on` in the acceptance tests. Each was seen to fail without the fix.

## Cost

None.
