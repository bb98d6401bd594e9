# Upgrading a cluster one daemon at a time

Date: 2027-01-05. Status: in force, except that [real builds](#real-builds-from-version-10-on) have replaced the feature `previous-version`.

**Problem.** A fleet of 2,000 hosts cannot be upgraded at once, yet daemons with different protocol numbers refused each other. Reading the code
showed three further faults that no version check would have caught:

- A controller ignored unknown fields in a registry entry, and dropped them when it next wrote that entry.
- A controller ignored unknown fields in a request. An old one would have taken `evacuate --prepare` for a real evacuation.
- A destination sent its source the disk record encoded by position, so every new field of a record broke the protocol between agents.

## How daemons agree

| option | assessment |
| --- | --- |
| a set of capability flags | It allows any mix of versions, but every mix is then a case to test. |
| a number for each protocol, as before | There were three, and an operator would have had to compare each. |
| **one number, and a window of two versions** (kept) | Only one mix exists, and `host list` can show it in one column. |

Two agents exchange their numbers in the eight bytes with which a connection always began, and both speak the lower. The older accepts the next
version without knowing anything about it, so daemons can be upgraded in any order. The disk record now crosses that connection as JSON.

A host's files keep a number of their own. If they shared the protocol's, no agent could ever go back to the previous release.

## Sharing one registry

| option | assessment |
| --- | --- |
| Old controllers keep unknown fields. | Nothing is dropped, but an old leader still misreads the record. It would treat a prepared move as an ordinary one. |
| The cluster's version rises by itself, as etcd's does. | Controllers are not a fixed set of members, so one that is down would go unnoticed. The last restart would also end the chance to go back. |
| **An operator raises the cluster's version** (kept), as in CockroachDB and Kafka. | It costs one command for each upgrade. |

The version is stored in the generation entry, which every transaction already expects to be unchanged. So an old controller can commit nothing
after the version has risen, even if it was paused at the time, and no promise depends on `upgrade finish` having seen every daemon. That command
looks only so as to save the operator from a mistake. It knows the hosts' versions from the registry, and the other controllers' from the health
checks that they send the leader anyway.

A developer may forget to make a feature wait for the version. So a controller that meets an unknown field or variant stops, and says which. We
considered skipping the entry, as is done with a damaged one, but a leader that cannot see an evacuation would act on that absence. The price is that
such a mistake stops all old controllers. The new one that wrote the entry carries on.

## A host's files

A new agent reads the older format, and rewrites the files `host`, `drive` and each copy's `state` in its own before it writes any log. An older
agent then refuses to start, before it has touched anything. That order matters, because recovery takes a log entry that it cannot decode for a torn end.

Our first plan was to rewrite every small file when it is opened. That was wrong for `identity`, whose time of change is part of the fingerprint
that detects rollbacks. Every upgraded copy would have looked as if it had been restored. So `identity` keeps the format in which it was made.

We did not make a new agent write the old format until the upgrade is finished. That would let any agent go back, but every writer of a log would
need to know the cluster's version. An agent can therefore go back only if the two releases have the same file format.

## The old build in the test

| option | assessment |
| --- | --- |
| build an older commit, or download a release | A checkout may have neither history nor a network. |
| a checked-in executable | It is large, suits one architecture, and cannot be reviewed. |
| a flag that announces a lower number | That build could still decode the new messages, so a missing check would go unnoticed. |
| a patch, like a mutant's | It breaks whenever nearby lines change. It also needs a copy of the source, with its own build of the dependencies. |
| **a Cargo feature** (kept) | It needs one attribute on each new member, and reuses the dependencies that the tests were built with. |

Only the last was built. With `previous-version`, the marked fields and variants can be neither encoded nor decoded. The build is an example target, so it
never replaces the real executable, and it is not optimised. It took 38 s on two cores of a busy machine.

Version 8 and file format 3 were never released. They are defined as version 9 without zstd and prepared evacuations, and format 4 without one kind
of log entry, so that the first release already runs its code for older peers. Later, a test holds the old build to the previous release's golden file.

A second test follows the way in which most operators will upgrade: each host in turn is evacuated, upgraded, and given its disks back. The old build cannot log the transfer of a
[change record](returns.md), so it compares hashes.

The mutant `zstd-to-old-peer` makes the old agent log that a frame cannot be decoded, and `feature-before-upgrade` stores a record too early. The test catches both.

## Golden files

Samples of each message miss the variant that nobody added a sample for, and most stored types are private. So the golden list of types is read
from the source code with `syn`, and the rules are checked against the previous version's list. That cannot see what is encoded by hand, so there
are golden bytes too: some frames, and ten copies as simulated crashes left them. Recovery tolerates a log that it cannot read, so the test also
requires that blanking each kind of log changes the outcome for some copy. That check failed at first, because no copy had a spill.

None of this notices a change of meaning that keeps the bytes, or a new field that is stored too early on a path that the upgrade test does not take.

## Between real commits

The upgrade test was run by hand from d48ddc8, built to announce version 8, to c10d02e. The older commit really lacks zstd and prepared evacuations.
The cluster was upgraded during its evacuation, and every guest's data was right. For that run, one expected message was reworded. One check that
`--prepare` is refused was left out, because c10d02e does not yet refuse it. The test of newer files failed its check that nothing changes: d48ddc8 refuses
the directory, but only after it has set the length of its reserve file. Later commits check the format first.

From d48ddc8 to b7712e8, the old controller stopped, and named the field `retired.0.is_tracked`. That field had been added in between, and does not
wait for the cluster's version. It belongs to version 8 as defined above, but the run shows what happens when the rule is broken.

The parent of 1810815, whose formats are older than version 8, was tried against b7712e8. Its registry, its agent and its data directory were each refused
with advice.

## Real builds, from version 10 on

Date: 2027-01-08.

**Problem.** The feature tested a program that nobody had ever run. It cost 153 marked lines and 22 constants, and it missed the mix that really existed.
7da652d4 and 14f354d1 both say version 9, and an evacuation with sync standbys hung between them in three runs of three. Version 8 also had a
[defect that could not be fixed](bugs/review-12-version-8-replaces-standby-of-dead-owner.md). So version 8 is refused now, and the tests start from real builds.

| how the old executables are made | CPU minutes for 14f354d1 and 7da652d4 | assessment |
| --- | --- | --- |
| each by itself, all at `opt-level = 1` | 21 and 19 | It was the first version, and nearly doubled the suite's 49 minutes of compiling. |
| **one after the other in one target directory, with Tidewater's crates unoptimised** (kept) | 13 for both | The second build reuses all dependencies. It took 2 min 21 s with 8 jobs, beside other work. |
| in the checkout's own target directory | not built | Cargo locks that directory, so it could not run beside the main build. Crates of the two workspaces also have the same relative paths, from which Cargo makes their fingerprints. |
| committed data in place of 7da652d4 | none | Unpacked files have other inodes and times, so every copy would take the path of a rollback, and a file that is served in place could not be tested at all. |

Format 1 is the exception. It is only refused, so 3 KB that a real agent of 94616d9 left are enough. That run showed a wrong message: a registry from before
version 8 was told to run version 9, which refuses it too. It is told to import its images again.

The price is that the tests need the repository's history. `scripts/build-previous` says what to do without it.

### Telling 7da652d4 from 14f354d1

An agent of 14f354d1 puts its id in every report, and one of 7da652d4 has none. A controller refuses a report of version 9 without it. That host then gets no orders and
counts as down, so no move or exchange of standbys waits for it, while its guests carry on. Its files open as any others of format 4.
We expected that such agents could then be upgraded one by one, and the test showed otherwise. After an embedded registry has restarted, an upgraded agent's disks wait for the roll call, which
the refused hosts cannot answer. That is the safe outcome, and an alert names those hosts. So they are upgraded together.

A controller of 7da652d4 stops by itself once a newer one has registered a host, because that entry has fields which it does not know. A new agent cannot tell such a controller
before it converts its files, because both builds answer its question about admission alike. So the runbook has the controllers upgraded first.

What 7da652d4 stored needed no new code. Its proofs have no name, and count as proofs of the grant but not of the name, as they did in 14f354d1. Each owner gets a new one when it next claims an epoch.
The branch that was deleted believed a nameless proof's name only in a cluster at version 8.

### Retiring a member

The rule used to be that nothing is ever removed, but version 10 deletes whole features. Allowing any removal would have let a positional variant shift its followers, or a stored field
stop every controller. So a removal must be listed with its reason, and the test checks what is left in its place. `serde::de::IgnoredAny` could not be that placeholder, because the controller's check for
unknown fields sees a skipped value. `serde_json::Value` worked, but linking it into `volume` broke the inference of types in that crate's tests. `Ignored` reads the value through an untagged enum instead.

### Tests that were replaced

| was | is now |
| --- | --- |
| no zstd is sent to an agent of version 8, and the mutant `zstd-to-old-peer` | Both are gone with their subject. No daemon may log a frame that it cannot decode, as before. |
| `--prepare` and `backup begin` are refused before `upgrade finish` | `disk attach --successor` is refused at the same steps and at one more. The mutant `feature-before-upgrade` fails there. |
| the previous build's types equal the golden list of version 8 | The present types extend the golden list of version 9, which a real release wrote. |
| `restore_undoes_finished_upgrade.py` passed on a failover or on an alert | Version 9 fails over too, so the story requires both the failover and the version. |
| `guest_paused_without_lineage_migrates.py` migrated three fenced guests of version 8 with `--migrating` | It migrates four with `--successor` and asks for a handover. None may write. A guest of version 9 that nobody has fenced must be able to migrate. |

### What the tests of version 10 cover

`acceptance/upgrades` upgrades in three orders, with each step and the finish during an evacuation that moves an owner and replaces a sync standby. It also opens what both old builds
left when they were killed, from the store and from a backup, and meets a migration of the old kind at each of its stages. `acceptance/machines/upgrades.rs` upgrades the libvirt services, with a stand-in for
libvirt. `guests/upgrades.rs` has real VMs on both protocols. `lab/hypervisors` upgrades real libvirt's hosts. No test upgrades the Debian package, and none cuts the power during an upgrade.

Writing them showed that the runbook advised an evacuation for guests that do not reconnect, although no VM migrates until this upgrade is finished. Such guests must be shut down.

A second reader found the replaced tests above as strict as the old ones, and so are those of [review 12](bugs/review-12-version-8-replaces-standby-of-dead-owner.md). zstd came with version 9, so no peer that is let in lacks it.
The Debian package has since been [upgraded under real libvirt](bugs/review-990-starts-that-hang-on-a-destination.md#what-else-was-run).
