# A leader on one of two hosts went on leading although no other machine could reach it

Date: 2027-01-06. Finding: review 323. Status: fixed. Found by a tester of the fix of review 231, in session 2.

## How it showed

Two hosts and a third machine each ran a controller. A firewall closed the leader's port to the other machines, and no command from those worked.

## Cause

A leader resigned only if less than half of the hosts were up. The agent on its own machine was exactly half.

## Fix

It resigns if at most half are up. It must still hear no follower, and get a new complaint.

## Test

`etcd::a_leader_that_only_half_of_the_hosts_can_reach_makes_way_for_another` in the controller's API tests. It failed without the fix.

## Cost

If no controller can reach any other, and none is reached by more than half of the hosts, they lead in turns.
