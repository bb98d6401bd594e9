# What a controller keeps, and how it stays exact

Date: 2027-01-04. Status: in force.

**Problem.** Ownership and move states must never be stale, whichever controller is asked. But a
list of 40,000 disks can't be read from etcd for each request, and 2,000 heartbeats a second can't
be written to it.

## Reads

Every controller mirrors the registry through a watch. Every transaction also writes one key,
`head`. A request reads that key, and waits until the mirror has reached its version: then all of
the mirror is linearizable, for the price of one small read. The store's own revision would not do,
since elections raise it with no change for the watch to deliver. A head that is *lower* than the
mirror's proves a restore.

Swaps and look-ups read the record itself instead, so a handoff waits neither for a leader nor for
a watch that lags. Reading each record from the store for operators too was not built: it makes a
list cost a scan of etcd, and still needs the mirror for everything else.

## Requests that arrive twice

A client that suspects a controller asks the next one as well, and keeps waiting for both. Giving
the first up would starve every request once the registry is slower than the timeout. So each
change is stored with its request's id and verdict. The refusal of a retry is stored too, or a
paused controller could wake and carry out what its caller was told had been refused.

## Soft state

Lag is kept as the moment before which the standby has every write, so it grows without anyone's
help. A report echoes the last receipt, which bounds its age on the leader's own clock. A fresh
leader waits up to 5 s for reports before it holds silence against a host.

The ends of operations (a failed creation, a promotion that can't succeed, a cancelled evacuation)
are decided by the leader's loop from the records, and never by the request that started them.

## After a restore

A host is *heard* once the records agree with its report, and a disk is frozen until its hosts are.
The plan was to call a generation settled when all hosts had reported. That fails for a registry
that starts empty, where "all" is whoever came first. Likewise only live copies were to be adopted;
but a stale copy's epoch is the only proof, while the true owner is down, that the recorded owner
must not serve.

### A verdict that is lost with the registry

**Problem.** The outside check paused a destination as its commit went through, and then restored
the registry. The source had heard, and was stale for good. The destination had won nothing that it
knew of, so it was retired like any unlisted copy, and the disk had no copy that could serve.

- *Believe the copy that asked.* Unsafe: it notes that before "go", so one whose move was then aborted
  looks the same.
- *Revive the source.* It has every write, but a stale copy never serves again, by promise.
- *Have the source store its successor as it goes stale.* That outlasts a restart, but a promotion
  deletes the source's copy at once, and it changes what custody stores.
- **Have every agent report the latest owner that it has heard of.** That is a true version of the
  lost record, so the rules and their model are unchanged. It is believed only of a copy that has never
  opened, which can't have passed the disk on, and only while that copy's host is awaited, when its
  source can't have taken the disk back. It does not outlast a restart: then there is an alert, and
  `disk recover`.

**Tombstones.** A record used to vanish with its last copy, so a copy that a rollback brought back
looked like a disk made after the backup. The time in a disk's id could tell the two apart, but no
data should be deleted on a clock's word. A small key now stays for 90 days.

## What it costs

One controller (release build, no TLS), and 2,000 scripted agents in another process, each
reporting once a second, with 40,000 disks and 5,000 standbys. The 32 cores were shared with other
work. One run each, with the tests' agents under a driver that was not kept.

| | embedded | etcd, 3 members |
| --- | --- | --- |
| the machine's load average | about 135 | 24 to 53 |
| steady: cores, resident memory | 0.32, 391 MiB | 0.40, 291 MiB |
| steady: registry writes in 10 s, with no position changing | 0 | 0 |
| listing all disks | 0.76 s | 0.62 s |
| `evacuate` of 600 moves answered in | 0.64 s | 0.49 s |
| `disk show` meanwhile: median, p99 | 3.5 ms, 153 ms | 2.7 ms, 50 ms |
| from a kill of the controller until all hosts are up again | 1.3 s | 1.5 s |

**What went wrong.** At first a report that was ahead of the mirror waited for the mirror to catch
up, to see whether it proved a restore. With etcd and 512 creations at a time, a host that was
reporting was called down. That wait was the only one on a heartbeat's path; the leader's loop now
does the check. The run after that passed, but on a quieter machine, so the cause is likely rather
than shown.

Placing a standby cost 12 ms of CPU, with a scan of all standbys and several
look-ups for each host. Without these it cost 4.5 ms.
