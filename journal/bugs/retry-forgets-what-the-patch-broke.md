# A retry forgot what the patch had broken

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

A patch stopped the canary's member of etcd. After `rollout retry`, the same patch left the host done, with its member dead.

## Cause

The baseline was taken anew from the broken host, at each try and by each new worker.

## Fix

A baseline only ever gains demands, apart from its boot. It also stays in the host's entry with the hold, so a later rollout starts from it.

## Test

`bad_patches` in the controller's API tests, and `rollouts::control_plane::a_canary_whose_member_stays_dead_fails_at_every_try`.

## Cost

The host's entry stores the baseline, and a host fails at each try until what the patch broke is mended.
