# A good leader resigns for a controller that nobody can reach

Date: 2027-01-06. Finding: review 365. Status: fixed. Found by a tester of the fix of review 323, in session 2.

## How it showed

One of two hosts was down, and a firewall cut the spare controller off from everything but etcd. The leader resigned, and commands failed. The fix of review 323 has caused this.

## Cause

`until_out_of_reach` counts a host that is down like one that cannot reach the leader, and half of the hosts are no longer enough to stay.

## Fix

The fix of review 323 has been undone, because the defect that it fixed was no worse than this one.

## Test

`etcd::a_leader_that_half_of_the_hosts_reach_stays_although_another_controller_complains` in the controller's API tests takes the place of that fix's test. It failed before.

## Cost

[Review 323](review-323-leader-on-one-of-two-hosts.md) is open again.
