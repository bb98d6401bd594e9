# One owner after the registry is restored

Date: 2027-01-04. Status: superseded by [the rule of doubt](rollback.md). The code that it names is in 94616d9.

## The problem

Back the registry up, add a sync standby, kill the owner, promote, and write. Then restore the backup, and start the
former owner while the new one is down. The restored record names only the former owner, so that copy won epoch 2 a
second time. When the true owner reported, its equal epoch made it an ordinary stale copy, which expired a day later.
All six tests in `lab/acceptance/tests/acceptance/restored_owners.rs` fail this way on 2cb3522, each within 5 s.

The owner did keep a note, but only of the last host that it had been about to hand over to. A standby takes the disk
without the owner's help, so it was never in that note.

## What the owner notes

| option | cost | why not |
| --- | --- | --- |
| Note before each step that enables a takeover: enrolment and the cutover | a sync beside each | Two places must remember, and a third kind of takeover would be missed as this one was |
| Wait for every host in the backup | none | One dead host in 2,000 stops every restarting disk, and with no backup there is no list |
| **Note each replica before the first stream to it** | one file and one directory sync for each new replica, and again when it goes | chosen |

No copy can take a disk from an owner that never streamed to it, so one place covers every kind of takeover. It also takes a
sync out of the handoff. An owner whose gate is open reports only the sync standby that its guests wait for, since no other
replica can have won. That keeps a dead asynchronous standby from freezing a disk that is being served.

## Who waits

I first meant the swap to carry the noted hosts, as it did before. That cannot follow a chain. If the standby won, passed the
disk on and deleted its copy, its host has "reported", and the former owner would be let through. Telling that case apart
needs the hosts' reports, which only the leader has, while any controller judges a swap. So the leader writes the unresolved
replicas into the record as `rivals`, and swaps read only the record. That costs two writes for each disk whose standby
reports later than its owner, once for each restore.

When the noted copy is gone, the options were:

| option | why not |
| --- | --- |
| Always ask the operator | A wiped standby host would need an operator after every restore |
| Each host remembers, for ever, the hosts that it has handed disks to | Another file and report field, and a wipe loses it anyway |
| **Wait for all hosts in the backup; with no backup, ask the operator** | chosen; it misses a host that joined after the backup |

A listed replica that its host no longer has is given a new id. Otherwise the agent would make an empty copy under the old id,
and that would pass for proof that the replica had never won.

## Recognising a second winner

An operator can overrule the wait, and a restore that nobody announces has no wait. Then epochs no longer say which copy is
newer: the lost branch may be at epoch 5 and the served one at 2, and each has writes that the other lacks.

Keeping every former owner that was never told of its successor is safe, but raises a false alert after each failover that
precedes a restore. Jumping the epoch at a forced start would make the numbers unambiguous, but does nothing for an
unannounced restore. I chose three tests that each prove a branch:

- The copy won an epoch during which the record knows the present owner to have held the disk (`owner_since`).
- The copy won an epoch after the one from which the restored registry carried on, and that registry has given one out (`resumed`).
- The copy acknowledges writes without a sync standby, while another copy has the same or a higher epoch.

Such a copy is [kept](kept-copies.md). The copy that the present registry chose stays the owner.

## The same mistake elsewhere

- `host remove` marked a host as heard, so its report was never examined if it returned. The same held for a host that
  was removed before the backup and had joined again since. The removal now records its generation.
- A tombstone had an agent delete any copy of the disk, even one that had taken the disk over unknown to the registry.
- Adopting an owner discarded a standby's replacement that had yet to report.
- A store that is rolled back in place went unnoticed once its revision had passed the one that the owner had seen. The
  note now holds the record's version, which changes to other disks cannot advance.

## What failed, and what is left

My first version left the disk frozen when there was no backup. A restore that only a host tells of is not trusted, and the
true owner looked like a stranger. The owner's note now vouches for it.

An unannounced rollback to a moment when the standby was already listed looks exactly like a dead standby, if no host that is
up saw anything later. At first an owner whose process alone had died then served. [A later decision](silent-rollbacks.md) makes it
wait, and keeps a displaced owner that is not serving.

The model in `crates/ownership/tests/model` was not extended. It has one registry that never goes back, and no reports. The decisions
here are the controller's, so a model of them would check a second implementation, and not the code that ships.
