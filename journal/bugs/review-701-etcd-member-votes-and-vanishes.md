# An etcd member that votes with old data and vanishes loses a commit unnoticed

Date: 2027-01-06. Finding: review 701. Status: fixed, but for [review 740](review-740-etcd-snapshot-overwrites-a-commit.md). Found by reasoning about [the rules for runs](../registry-runs.md), and reproduced in session 4.

## How it shows

etcd's leader confirms a commit that one follower has stored, and dies before that follower has heard that it is committed. The leader returns from an older snapshot, votes for the third member, and dies again. The third member overwrites the follower's entry.
A controller that polled none of this goes on in the same generation, so no roll call corrects the registry. The story shows the lost commit and the unchanged generation. It does not go on to a disk with two owners.

## Cause

A probe counted a follower that had only stored the commit. Raft lets a new leader overwrite such an entry.

## Fix

A probe counts a member only once it has applied the highest revision that the client had seen when the probe began. It asks a member that is behind again every millisecond, and after 200 ms a round decides, as before.
So a majority knows a commit to be committed before a controller confirms it. Such a follower refuses the new leader's log, and the controllers accept no change while it does.

## Test

`a_commit_counts_only_once_a_majority_has_applied_it` in `crates/registry/src/etcd/run/machine/tests.rs`.

The story was replaced. It had made its commit with etcdctl, which no fix in a controller can hold back. A second controller now makes it, and the story fails without the fix. With `heard` the commit is confirmed, and the story checks that the surviving controller does not go on without it.

## Cost

With several members of etcd, every change waits until one follower has applied it, including the one in a handoff's pause. That delay was not measured.
