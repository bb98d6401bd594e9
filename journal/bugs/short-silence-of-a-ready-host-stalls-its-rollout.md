# A short silence of a ready host stalled its rollout

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A ready host was silent for 8 s. It stayed `down`, and failed at its timeout.

## Cause

Silence counted as the start of a patch, and no step led back.

## Fix

A host that nobody has taken, and that is safe again in the same boot, is offered again.

## Test

`rollouts::a_ready_host_is_offered_again_after_a_silence_and_is_cordoned_if_it_is_skipped`.

## Cost

Nothing. The host is offered again.
