# A snapshot overwrites the last member of etcd that has a commit

Date: 2027-01-06. Finding: review 740. Status: open. Predicted in [review 701](review-701-etcd-member-votes-and-vanishes.md), and reproduced by its fixer in session 4.

## How it shows

etcd's leader returns with old data, and forms a quorum with the member that had missed a commit. The two make over 5,000 commits while every surviving controller is paused, and the old leader dies again.
The third member knows that the lost entry was committed, but it is sent a snapshot, and accepts that. The controller goes on in the same generation.

The story does not show this in every run. In one, the controller found the store behind its own cache, and began a generation.

## Why it is open

The fix of review 701 was tried on this story, and does not cover it. To the controller this is an ordinary death of etcd's leader. A new run after every such death would need a roll call each time, which waits for an operator if a host is down.

A narrower rule would begin a run if the former leader is gone and Raft's index has advanced by thousands since the last round. That was not built. By reasoning it is incomplete, because the number of entries that a member keeps is not fixed.
