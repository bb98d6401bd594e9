# A controller that lags commits one handoff of a failover alone

Date: 2027-01-06. Finding: review 801. Status: fixed. Found by a tester of the fix of [review 10](review-10-standbys-win-disks-one-by-one.md), in session 4.

## How it showed

A live host was failed over just as a member of etcd stalled. One standby got its disk, and the other standby's host died before its request had arrived. The VM was split (P48).

## Cause

A controller looks in its catalog to see whether a handoff belongs to a failover, and does not catch up first. If it was watching the stalled member, its catalog lags for about 1.5 s, while its reads and commits go to another member.

## Fix

The controller catches up whenever the record that it has just read shows a promotion.

## Test

Only its story, which fails without the fix. The suite has no way to make one controller's catalog lag.

## Cost

The handoff of any promotion of a VM's disk waits until its controller has caught up. Ordinary moves do not.
