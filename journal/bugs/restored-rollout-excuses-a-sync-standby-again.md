# A restored rollout excused a sync standby again

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A backup from within a turn was restored. A sound standby was excused, and a failover was refused.

## Cause

The restored turn said that its host was down, and was believed.

## Fix

A restore puts each such turn back to the stage before `ready`, with its worker and its place. No standby is excused until the rollout is resumed, and `blocked_by` says how to end the turn.

## Test

`rollouts::a_restored_turn_excuses_no_standby_and_is_not_handed_out_until_the_rollout_resumes`.

## Cost

After a restore, such a turn stands still until the rollout is resumed.

## It came back

On 2027-01-10 a failover began to refuse hosts that are out for a patch, and took the restored turn for one. Playing all stories of fixed defects showed that. Such a turn no longer counts, and the suite now plays the story.
