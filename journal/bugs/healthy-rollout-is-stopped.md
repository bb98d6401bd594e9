# A healthy rollout was cancelled or halted

Date: 2027-01-10. Status: fixed. No release had either fault.

## How it showed

After a restore, a new rollout was cancelled when a host that the old one had patched came back. And a lone controller that was cut off for 12 s failed a healthy patched host.

## Cause

The late host remembered a higher stop than the restored registry had, which cancels whatever runs. The controller took silence for the host's fault although it heard nobody.

## Fix

A rollout that starts while no other runs begins with a new stop. A patched host fails only after 5 s in which the leader has kept hearing others.

## Test

`rollouts/late_host_cancels_the_next_rollout.py` and `rollouts/controllers_fault_fails_patched_hosts.py`.

## Cost

If every host falls silent, the rollout waits and does not halt. It hands out nothing meanwhile.
