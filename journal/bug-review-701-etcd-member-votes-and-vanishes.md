# An etcd member that votes with old data and vanishes loses a commit unnoticed

Date: 2027-01-06. Finding: review 701. Status: open. Found by reasoning about [the rules for runs](registry-runs.md), and reproduced in session 4.

## How it shows

etcd's leader confirms a commit that one follower has stored, and dies before that follower has heard that it is committed. The leader returns from an older snapshot, votes for the third member, and dies again. The third member overwrites the follower's entry.
A controller that polled none of this goes on in the same generation, so no roll call corrects the registry. The story shows the lost commit and the unchanged generation. It does not go on to a disk with two owners.

## Why it is open

To the surviving controllers this is an ordinary death of etcd's leader. A new run after every such death would cover it. But then each death would need a roll call, which waits for an operator if a host is down, as the dead member's machine often is.

A narrower fix is left to try. A probe could count only the members that have applied the commit, so that nothing is confirmed before a majority knows it to be committed. That adds a follower's delay to every change, including the one in a handoff's pause. It also leaves the case in which the new leader overwrites the follower with a snapshot.
