# A snapshot overwrites the last member of etcd that has a commit

Date: 2027-01-06. Finding: review 740. Status: fixed on 2027-01-08 for members that run under `etcd-guard`, which is listed as review 741. For any other it was [fixed on 2027-01-09](#counting-snapshots). Predicted in [review 701](review-701-etcd-member-votes-and-vanishes.md), and reproduced by its fixer in session 4.

## How it shows

etcd's leader returns with old data, and forms a quorum with the member that had missed a commit. The two make over 5,000 commits while every surviving controller is paused, and the old leader dies again.
The third member knows that the lost entry was committed, but it is sent a snapshot, and accepts that. The controller goes on in the same generation.

The story does not show this in every run. In one, the controller found the store behind its own cache, and began a generation.

## Why it seemed that no controller could fix it

The fix of review 701 was tried on this story, and does not cover it. To the controller this is an ordinary death of etcd's leader. A new run after every such death would need a roll call each time, which waits for an operator if a host is down.

A narrower rule would begin a run if the former leader is gone and Raft's index has advanced by thousands since the last round. That was not built. By reasoning it is incomplete, because the number of entries that a member keeps is not fixed.

## Counting snapshots

That reasoning looked only at etcd's API. Each member also counts the snapshots that it has received, in its metrics. A controller now reads that count once for each connection and term.
After an election, a member whose count has changed or is unknown is treated like one that has restarted, so a new run begins unless the former leader can vouch for it. An ordinary death of the leader sends no snapshot, and costs nothing more.

An etcd whose clients' port does not serve `/metrics` gets a roll call after each election. A snapshot that arrives later in the same term is seen only at the next election.
The test is `an_election_ends_the_session_if_a_member_may_have_taken_a_snapshot`.

## Holding a member back

What a controller cannot see, the member's own machine can prevent. `init` and `join` now start etcd through `tidewater etcd-guard`. Call the member that starts A, the one that has the commit B, and the one that lags C.

| A may start once | verdict |
| --- | --- |
| B and C have a quorum, or both have answered | This was the plan, and it fails twice. If B and C both answer but are cut off from each other, A and C lose the commit as before. And if B is dead, a reboot of A stops the registry until an operator acts. |
| B or C answers a linearizable read | A leader confirms a read with heartbeats, which C answers while it still lags. It takes a commit to show that both have everything. |
| at any time, but its first commit ends the run | A votes before anything can be committed, and may vanish in between. |
| **B and C have committed without it, or one of them has been down too** | Chosen. |

In the first case a majority holds every commit, so what A has forgotten does not matter. In the second, a majority of the processes has restarted, so no controller can have kept its connections to a majority.
By [rules 1 and 2](../registry-runs.md#the-rules-for-etcd) a new run begins, however little the controllers have seen. The commit can still be lost then, as at any cold start, and the roll call corrects the registry.
Keeping the commit itself would mean waiting for B, which nobody can tell from a dead member.

"Down" needs no new port or protocol: the other machine refuses a connection to etcd's port. The commit is the deletion of a key that does not exist, because a full etcd accepts no other.

A member that is running must help, or a dead B would hold A back for ever. So C stops when nobody has had a quorum for 5 s and another member refuses connections. It is then held back too, each sees the other down, and both start.
Nothing is lost by that, because C had no quorum, and the controllers would have begun a new run for A's return anyway. The 5 s double with each stop that brings no quorum, since a member with a long log is slow to start.

| event | what the guard adds |
| --- | --- |
| a rolling restart | one commit |
| a power failure from which all return, or all but one | 1.5 s, or up to about 9 s if one machine starts its member before the next has looked |
| a reboot while another member is dead | In the story, 8.9 s passed from A's start until both members ran. |
| a reboot of one member while the other two cannot reach each other | One of them restarts, and a roll call follows. |

The guard cannot tell a reboot from a restart of the process, and does not try, because a device can be reverted without a reboot.

### Tests

`crates/registry/tests/stores/guard.rs` has the rules against real members. The guide's test runs the unit that `init` writes, and cuts every machine's power.

The story has a new argument, `guarded`, and is the same without it. With it, the wait for a leader is 30 s and not 8 s, and the reverted machine may refuse connections. The first run lacked that second change: the story drops all that the kernel sends
by itself, so cedar never saw ash as down, and ash was held back for good. That is safe, but it was not the case to be shown.

### What is left

- Firewalls and replaced members [could keep the guard waiting](guard-waits-for-ever.md).
- A member whose data has gone back may still crash when the leader finds that out. That is etcd's own check.
