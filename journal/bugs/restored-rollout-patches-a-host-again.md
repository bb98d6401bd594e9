# A restored rollout patched a host again

Date: 2027-01-10. Status: fixed.

## How it showed

A rollout that was resumed after a restore of the registry handed out the hosts that had been patched since the backup.

## Cause

The restore only paused it, and nothing but the operator knew which hosts those were.

## Fix

A restore cancels every rollout that has not ended, and so does a host's proof of a stop that the registry has forgotten. A host that had been handed out stays closed until its patch is reported, or has had its time.
The story resumed the rollout, and now checks that it cannot be resumed, and hands out no host.

There was a second case. A store that is put back from a snapshot is noticed only by a stop that the hosts remember, and a rollout that was running all along has none.
A patched host now keeps the number of the last stop plus one, which the registry expects only while that host's turn is patched or done. That needs no new stored field, and no order to any other host.
Numbering every hand-out as a stop was rejected, because each would make every host of the fleet sync a file. `rollouts/old_store_patches_a_host_again.py` shows it.

## Test

`rollouts::a_restored_turn_excuses_no_standby_and_is_not_handed_out_again`.

## Cost

The operator starts a new rollout for the hosts that are left. With `--return`, the VMs that were away stay where they are.
