# A leader on one of two hosts went on leading although no other machine could reach it

Date: 2027-01-06. Finding: review 323. Status: fixed on 2027-01-08. Found by a tester of the fix of review 231, in session 2.

## How it showed

Two hosts and a third machine each ran a controller. A firewall closed the leader's port to the other machines, and no command from those worked.

## Cause

A leader resigned only if less than half of the hosts were up. The agent on its own machine was exactly half.

## What was tried

The leader was made to resign at exactly half too. A good leader then resigned while half of the hosts were down ([review 365](review-365-good-leader-resigns.md)), so that was undone.

The next idea was a complaint that says how many hosts reach its sender, and a leader that resigns if those are more than its own. That fails on this very story, in which it is one against one.
Hosts that reach both controllers would also have been counted twice.

## Fix

A complaint names a few hosts whose reports its sender has had to turn away. At exactly half, the leader resigns if it does not hear one of those. A controller that is cut off from everything names none, so review 365 stays fixed.
If the network is cut into two halves, each leader would resign for the other for ever. So a controller makes way only once, until it has been in touch with another again.

## Test

`etcd::a_leader_that_half_of_the_hosts_reach_makes_way_for_one_that_the_others_reach` in the controller's API tests.

## Cost

A cut into two halves costs one needless election for each controller.
