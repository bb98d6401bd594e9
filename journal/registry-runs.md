# Knowing that the store has lost no commit

Date: 2027-01-05. Status: in force.

## The problem

The store used to have an identity that was meant to change when it was restored. It was made from a nonce, an inode and a marker file, or
from etcd's cluster id. Two experiments got two writers for one disk past it. In the first, `etcdctl snapshot restore` kept the cluster id.
In the second, nobody restored anything: one member of three came back with an old device, and formed a quorum with a member that had
missed a promotion.

From the inside, a restore looks like a restart. So `Registry::status` now names a *run*, which is a period in which no commit can have been
lost, and a run ends whenever nobody can rule a loss out. A needless new run costs a roll call of the hosts. A missed one can cost a disk.

| option | verdict |
| --- | --- |
| More evidence, such as a revision that went back | The evidence can come too late. A restored store's revision soon passes the old one. |
| A new run whenever any controller or member restarts | Every rolling restart would need a roll call, which waits for an operator if a host is down. |
| A lease that the controllers keep alive | A snapshot contains the lease, and etcd renews every lease after an election. |
| Read from a majority after every commit | By itself it cannot tell that a member restarted. It was rejected for its round trip too, which proved to be necessary. |
| **A run lasts while some client keeps its connections to a majority** | Chosen. A member can forget only by restarting, and that closes its connections. |

The embedded store needs none of this. It draws a new name whenever a process opens it. For a failure within one process, see
[below](#an-embedded-store-that-opens-its-file-again).

## The rules for etcd

`etcd/run/machine.rs` holds them. Each client polls every member in rounds, with a linearizable read. The answers must agree on the term, the
leader and the size of etcd's member list. A client also polls the advertised address of each member that none of its own leads to.

1. **A session continues if a majority answers on kept connections.** The other connections that answered in that round are kept from then on.
   Silence ends nothing, so a stalled machine only delays the answer.
2. **It ends if no such majority can exist any more,** or if for two seconds a majority answers only with the help of new connections.
3. **It ends if a member restarts across an election.** That member may have forgotten a commit and voted for a leader that lacks it. A
   follower that holds the commit, but has not yet heard that it was committed, then drops it without complaint. A new term counts only in
   the second round that shows it, because that round began after the election, and so finds a member that voted and still runs.
4. **The exception is a member that was already away, if the former leader still answers on a kept connection.** Without pre-vote, a member
   that returns from a long partition always brings both a new connection and an election.
5. **It ends if one term has two leaders, or if the revision goes back.** In the second case the client renames the run without asking.
6. **A new session asks to be vouched for,** by writing `tidewater/run-question`. A client whose session belongs to the run deletes that key.
   If none does within two seconds, the asker writes a new name to `tidewater/run`. Every session that sees the name change joins the new run.

Every read and commit is a transaction that also reads the name. This takes one of etcd's 128 operations, so a transaction may have 127.
If the response has the confirmed name and term, and came on a connection that took part in the last confirmation, `status` needs only a
[probe](#a-response-from-one-member-proves-nothing-about-the-others). Any other response needs a round.

## A response from one member proves nothing about the others

At first such an ordinary response needed nothing more. Then `a_client_that_is_given_one_address_still_counts_every_member` failed once, at
c2c3abf on a busy machine. It restarts both followers, reads from the leader, and expects a new run. The leader's term and connection were
unchanged, and the round that would have raised a doubt had not ended yet, so `status` named the old run.

That test loses no commit, and so it was tempting to let it wait for a round. But the same gap hides a real loss, with faults that the
promises cover. `a_paused_leader_that_resumes_beside_an_old_member_begins_a_run` showed this at its first attempt:

1. The machine that has etcd's leader and a controller is paused.
2. The other two members elect a leader, and commit something, which could be a promotion.
3. One of them is rolled back to before the election, and the other is cut off.
4. The paused leader resumes, and has a quorum in its old term. For the two seconds of its next round, the controller accepted reads and
   commits that ignored the lost one. It could therefore have given a disk a second owner. The test checks the registry alone.

The missing rule is that **a response counts only once a majority has answered on kept connections after it.**

| option | verdict |
| --- | --- |
| Doubt the run when a connection closes | A machine that loses power closes nothing, and a paused client may read the response first. |
| Trust a confirmation for less than an election timeout | The clock of a paused virtual machine may stand still, and no promise may depend on a clock. |
| A round after every response | A round is three calls in a row, and waits 200 ms for a member that is silent. |
| **A probe after every response** | Chosen. It is one call to each member at once, which involves no Raft, and it ends with the first majority. |

A probe succeeds if a majority report the confirmed term and leader on kept connections. Those members have forgotten nothing, and any other
leader would have needed one of them. If a probe fails or takes 200 ms, a round decides. Callers that wait together share one probe, and an
etcd of one member needs none. Since [review 701](bugs/review-701-etcd-member-votes-and-vanishes.md), a member counts only once it has applied
what the response showed. The figures below are from before that.

These figures are from a debug build with three members on loopback, at a load average of about 60 on 32 cores. Each case ran twice.

| | without probes | with probes |
| --- | --- | --- |
| one writer: the median of `status` after a commit, which itself took 1.8 to 2.0 ms | 4 µs | 0.64 and 0.72 ms |
| 64 writers: commits a second, each followed by `status` | 5,379 and 5,049 | 4,735 and 3,453 |

## An embedded store that opens its file again

After a failed write, the embedded store closes its file and opens it again. At first that began a new run. So a moment without space caused
a roll call, and a guest whose sync standby was dead stayed frozen until an operator waived that host. But the process has stayed up, and
remembers what it committed. It only has to check that the file still holds that.

| check | verdict |
| --- | --- |
| The same inode | A file that is overwritten in place, or whose device is reverted, keeps its inode. |
| A revision that has not gone back | The file's lock is free while it is closed. A backup from elsewhere, or another controller's commits, can have any revision. |
| **The same revision, and the same random number, which every commit stores** | Chosen. It costs one more small entry in each commit. |

Two states pass: that of the last commit that succeeded, and that of a later one whose outcome was unknown. Any other begins a new run.

## Measured

etcd 3.4.23 had three members without fsync, and there were three clients. The machine had 32 cores and a load average of 25 to 70.
Each figure is from one run. The restarts were made without pre-vote, and each member was started again as soon as it had ended.

| | |
| --- | --- |
| `status` when nothing is in doubt, and no response awaits a probe | 0.4 µs |
| the first `status` of a client that is vouched for | 0.27 s |
| the first `status` of a client that is alone | 2.0 s |
| one member's use of a core: no clients, three clients, three clients while another member is down | 1.1%, 3.4%, 13% |
| new runs after SIGTERM and a restart of the leader, and of a follower | 0 of 28, and 0 of 28 |
| new runs after SIGKILL and a restart of the leader, and of a follower | 10 of 10, and 0 of 10 |

A leader that is killed and is back before the election has ended always begins a run, by rule 3. No client can tell it from a leader that
came back with old data. A leader that is stopped in good order hands over first, and the clients have a few hundred milliseconds to see
that. This is why a closed connection starts a round at once, and why rounds are 30 ms apart while a member is away.

## Wrong guesses

- The first design trusted any kept connection in the confirmed term. But a member that forgets its vote lets the same term be won twice, so
  a connection is trusted only if it took part in the last confirmation.
- It also let a client go on with its name until its next round. A client that had been too slow to vouch would then contradict the new name
  that it read, and the controllers would take turns to begin generations. That is why every request reads the name.
- The first test of an old and a lagging member lost no commit. TCP delivered the dead leader's last message once the partition had healed.

## What the rules cannot see

These were found by reasoning. Only the first has been reproduced, as [review 740](bugs/review-740-etcd-snapshot-overwrites-a-commit.md).

- **A voter that no round finds.** A member comes back with old data, votes, and is gone again or unreachable when the client polls. To the
  client this is an ordinary election. A commit is lost unnoticed only if the member that still held it is overwritten by a snapshot
  after the client has [counted its snapshots](bugs/review-740-etcd-snapshot-overwrites-a-commit.md#counting-snapshots) in the new term. Without a snapshot that member refuses the new leader's log, and never reports the new term.
- **A whole term that passes unseen,** under rule 4. The absent member would have to lead, commit, go back and vote, between two confirmations.
- **A member that is restored with its memory,** or a proxy that keeps a client's connection open while the member behind it restarts.
- **Anything since the client's last response.** `status` covers the reads and commits before it, and is otherwise as old as the last round.
- **Entries that someone rewrites in a running etcd.** That is a commit, not the loss of one.

A client cannot name the run while it reaches no majority of the members itself, or while members that serve reads disagree. One that has no
run yet also needs etcd to accept a write. In each case `status` fails as unavailable. A connection that is silent for about 15 s is given up,
so a stall of that length can end a session although nothing restarted.
