# A restored rollout patched a host although it was paused

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

After a restore, a host's patcher ran its script again at once.

## Cause

A worker that asked again for its own host was exempt from the pause.

## Fix

No request for a host is exempt, and a restored turn is not offered. A worker whose first answer was lost just before a pause now waits for the resumption.

## Test

`rollouts::a_restored_turn_excuses_no_standby_and_is_not_handed_out_until_the_rollout_resumes`.

## Cost

A worker whose answer was lost just before a pause waits for the resumption.
