# A restored rollout patched a host again

Date: 2027-01-10. Status: fixed.

## How it showed

A rollout that was resumed after a restore of the registry handed out the hosts that had been patched since the backup.

## Cause

The restore only paused it, and nothing but the operator knew which hosts those were.

## Fix

A restore cancels every rollout that has not ended, and so does a host's proof of a stop that the registry has forgotten. A host that had been handed out stays closed until its patch is reported, or has had its time.
The story resumed the rollout, and now checks that it cannot be resumed, and hands out no host.

## Test

`rollouts::a_restored_turn_excuses_no_standby_and_is_not_handed_out_again`.

## Cost

The operator starts a new rollout for the hosts that are left. With `--return`, the VMs that were away stay where they are.
