# A ready host that was skipped was filled during its patch

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

An orchestrator patched a host without taking it. After `rollout skip`, the rollout moved a disk there.

## Cause

Only a host that was down was cordoned by a skip.

## Fix

A skip holds any host whose patch may have begun. After a cancellation, a skip still opens a host that nobody has taken, as the manual says.

## Test

`rollouts::a_ready_host_is_offered_again_after_a_silence_and_is_cordoned_if_it_is_skipped`.

## Cost

A ready host that is skipped stays closed until an operator uncordons it.
