# A rollout handed out a member of etcd beside one that was called safe

Date: 2027-01-09. Found by: independent testing of rollouts. Status: fixed.

## How it showed

`host wait --safe` exited 0 for a member that a paused rollout had patched. The resumed rollout handed a second one out.

## Cause

The answer was dropped for any host that was waiting or done in a rollout. It was also dropped once that host's agent had stopped.

## Fix

The answer counts whatever the host's turn is, and ends only with a later patch. A rollout takes such a host before the other members. It may wait ten minutes for one that it has patched already, unless that is uncordoned.

## Test

`rollouts::control_plane::a_member_counts_as_gone_whichever_order_has_let_it_go`.

## Cost

A rollout may wait ten minutes for a member that was called safe.
