# The registry

Date: 2027-01-04. Status: in force.

One trait, two stores (redb and etcd), one test suite. The hard part was getting a swap past a failed member of etcd quickly,
because a guest is paused while a handoff waits for it, without ever giving a false answer.

## Racing members instead of timing out

A paused member and a slow one look the same. With a short timeout and a retry, a slow first attempt lands, the retry
conflicts with it, and the winner is told that it lost. With a long timeout, the guest waits. So the first attempt stays open,
and the next member is asked after 300 ms of silence, or 30 ms after an error. Any "committed" is the answer. "Conflict" is the
answer only once every attempt is accounted for; otherwise the outcome is reported as unknown.

That is safe only for a transaction that requires a version of a key that it also writes, since a version never comes back.
Absence does: a late second copy of a create could bring a deleted record back. All other transactions first find a healthy
member with a read, and are then sent once. If the member fails just then, they end as unknown, after up to 5 s.

## Measured

`cargo bench -p tidewater-registry`, one run on a busy 32-core machine, with 400-byte records. etcd 3.4.23 had three members on
loopback, default timing, pre-vote, and **no fsync**; the embedded store synced every commit.

| | embedded | etcd |
| --- | --- | --- |
| listing 40,000 records | 23 ms | 154 ms |
| swaps a second, one at a time | 1,681 | 620 |
| swaps a second, 64 at once | 54,087 (they share syncs) | 6,307 |

| five trials each | least | median | most |
| --- | --- | --- | --- |
| a swap, its member a killed follower | 33 ms | 34 ms | 37 ms |
| a paused follower | 303 ms | 303 ms | 305 ms |
| a killed leader | 1.30 s | 1.30 s | 1.43 s |
| a paused leader | 1.21 s | 1.51 s | 2.12 s |
| a rival controller leads after the leader's death | 3.29 s | 3.54 s | 3.55 s |

Losing etcd's leader costs etcd's own election, 1 to 2 s by default; only its `--election-timeout` can shorten that.

## After a failed write (2027-01-05, in force)

The embedded store's writer used to stop for good at its first failure. One moment without space was enough. Reads still worked, so
`/healthz` answered 200. Every watch ended at once, so the controller reloaded in a loop, forgot its hosts each time, and left commands
waiting for their reports. A guest whose sync standby died stayed frozen until someone restarted the controller.

| option | why not, or why |
| --- | --- |
| Retry the write | The failed transaction may or may not be in the file, and redb refuses to go on. |
| Exit, and let systemd restart the controller | It needs a supervisor, and nothing is left to raise the alert. |
| Close the file, and open it again on a later request (kept) | Opening settles the outcome, as it does after a crash. |

The callers of the failed group are told that the outcome is unknown, and later ones that the store is unavailable. Opening first drops the
file's cached pages, because a failed sync can leave a transaction in the cache alone. A test fails the writes of the store's device, and
checks that the controller then shows what a restart would. The file stays closed until 1 MiB can be written beside it, or else the store would seem healthy between failures.

We guessed that this would end the hanging commands, and the new test showed otherwise. A `disk create` whose own transaction had
committed went on waiting for the owner's claim. With etcd, the loss of the leadership ends such a wait. Now any change that is still
running ends when the registry fails, and its command exits 3.

The leader also asks the store for its troubles every 2 s, and raises `registry_unhealthy` if it has some twice in a row. For etcd that
is a linearizable read through every member, since a member can exit, or lose its quorum, while all requests go to the others.

## Smaller decisions

- A watch that is silent for 500 ms tests its member with a linearizable read. HTTP/2 pings cannot do that job: etcd limits
  them to one in 5 s, and a member that is cut off still answers them.
- A watch starts one revision early and drops the repeat, so that a compaction at exactly its first revision cannot hide a delete.
- A candidate that finds its own address in office takes over at once, so a restarted controller does not wait out its old lease.
- A backup is a listing written as a new embedded store, so it works from either store.

## Limits

[registry-runs](registry-runs.md) says how a client learns that the store may have lost commits. Nothing here compacts
etcd's history: run it with `--auto-compaction-retention`. A cut-off member is tested as one that has lost its quorum, not by
dropping packets.
