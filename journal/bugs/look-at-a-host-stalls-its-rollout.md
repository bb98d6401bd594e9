# A look at a host stalled its rollout

Date: 2027-01-09. Found by: independent testing of the fixes. Status: fixed.

## How it showed

One request for an empty member of etcd, which was done, kept the next member from being handed out for ten minutes. No release had this.

## Cause

Every answer of "safe" [had come to count](rollout-hands-out-a-member-beside-one-called-safe.md), and the dashboard gets such answers too.

## Fix

While its rollout has other members left, such a host is called safe only if it is cordoned.

## Test

`rollouts::control_plane::a_member_counts_as_gone_whichever_order_has_let_it_go`.

## Cost

During such a rollout, a member's host must be cordoned before it is called safe.
