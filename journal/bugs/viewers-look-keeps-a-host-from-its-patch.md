# A viewer's look held up a patch

Date: 2027-01-10. Status: fixed. Found by a model, testing rollouts.

## How it showed

One `GET` of a host with a member of etcd stored that it had been called safe, so no other member could be patched for ten minutes.

## Cause

The handler stored its answer for any caller.

## Fix

It does so only for operators and maintainers. Others are told that they cannot have such a host called safe.

## Test

`security/viewers_look_keeps_a_host_from_its_patch.py`. It now asks whether the other host is safe before it starts the rollout, since a ready host no longer is.

## Cost

None.
