# A new rollout took a member of etcd beside a slow patch

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A command outlasted its timeout, and the rollout was cancelled. A new one handed a second member out while that command ran.

## Cause

A failed host counted as gone only while its rollout was active.

## Fix

Every host with a patch's hold counts as gone, and a later rollout takes it before the other members. So `rollout skip` alone no longer lets the next member go: that takes `host uncordon`.

## Test

`rollouts::control_plane::a_member_counts_as_gone_whichever_order_has_let_it_go`.

## Cost

After a failed patch, the next member waits for `host uncordon`.
