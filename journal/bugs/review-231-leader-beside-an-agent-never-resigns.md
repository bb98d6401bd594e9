# A leader that only its own machine could reach went on leading

Date: 2027-01-06. Finding: review 231. Status: fixed. Found by a tester of the fix of controller 20, in session 2.

## How it showed

A firewall closed the leader's port to all other machines. Four of five hosts counted as down, and no command from another machine worked.

## Cause

A leader resigned only if no host at all was up. But `init` and `join` put an agent beside each controller, and that one still reported.

## Fix

A leader that hears no follower resigns on a new complaint if less than half of the hosts are up. Exactly half is open as [review 323](review-323-leader-on-one-of-two-hosts.md).

## Test

`etcd::a_leader_that_only_one_of_many_hosts_can_reach_makes_way_for_another` in the controller's API tests. It failed without the fix.

## Cost

If no controller can reach any other, and none is reached by half of the hosts, they lead in turns.
