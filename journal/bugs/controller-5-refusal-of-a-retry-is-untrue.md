# A command exited 1 although it had taken effect, or took effect later

Date: 2027-01-05. Finding: controller 5. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a lost answer, `disk delete` and `host remove` exited 1 with "there is no ...". A `disk delete` whose retry had been refused was carried out when its delayed first try arrived.

## Cause

These handlers refused before `Controller::decide`, which is where a stored result is found and a retry's refusal is stored.

## Fix

The gate stores every refusal of a retry that the handler has not stored. If an earlier try has succeeded instead, it does not pass the refusal on, and says that the
outcome cannot be shown. It answers a try whose request has a stored refusal without running the handler.

`disk delete`, `host remove`, `vm recover` and `evacuation return` leave their refusals to the decision, so their retries get the first answer.

## Test

`a_repeated_deletion_is_not_refused_because_it_has_taken_effect` and `a_deletion_whose_retry_was_refused_does_not_happen_later` in `controller/tests/api/failover.rs`.

## Cost

A refused retry costs one write to the registry.

## Attempts to break it

The gate was read again, for a first try that arrives before and after the refusal of its retry, and both stories were run again. Nothing was found.
