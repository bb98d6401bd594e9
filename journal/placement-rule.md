# One rule for where a VM may go

Date: 2027-01-08.

## The problem

An evacuation put a database beside its own replica. A VM with an ISO passed the dry run, had its disks copied, and then failed to migrate. Eight places each had their own test of a destination, so a new constraint would have been missing from some.

## The rule

`may_take` is a function of plain data, so the scheduler of rollouts can ask it about a layout that does not exist yet. Its refusal is the sentence that the operator reads.

- **Standbys are not held apart.** A standby runs nothing, and a pair of VMs with standbys would need four racks. It is only a preference, and a handover to a standby is checked like any move.
  A required label does bind standbys, because it is often about where data may be.
- **A VM is at both ends of a move,** even of one that is only queued or prepared. A handoff is the agents' own compare-and-swap, so nothing could stop it later. The price is that two members cannot exchange hosts directly.
- **Attachments do not count.** Guests without libvirt may all attach through one gateway, and Tidewater cannot move them.
- **A failover only prefers** hosts that keep the rules. Disks may always join their machine, because refusing would only add forwarding.

The planner is greedy. A trial by hand had an evacuation refused, because one member took the only host with the label that the other required. VMs that require more labels now choose first, and so also leave first.
It can still miss a layout that exists, when members require different labels. Moving one of them by hand gets past that.

## Two members that are placed at once

| option | verdict |
| --- | --- |
| a lock in the leader | A leader that has been replaced has its own. |
| expect every disk record of the other members | A transaction has at most 127 conditions, and a new disk of a member would be overlooked. |
| write the group's entry in each such update | Chosen. It costs one key, and only for VMs in a group. Members that are planned in one round are stored one round after another. |

The check is made again in `revise_within`, which every move passes, so a plan that has become outdated is refused.

## Asking libvirt

libvirt has no dry run of a migration.

| option | verdict |
| --- | --- |
| begin a migration, and abort it | It starts a QEMU, runs the hook, and tests only one destination. |
| refuse every VM that has an ISO | It would stop fleets that keep the same ISO on each host, which work today. |
| ask the chosen destination before each move | Planning would wait for I/O, and try hosts one by one. |
| hosts report what their domains need, and all hosts answer | Chosen. The planner can then choose a host that fits. A fleet has few kinds of processor and few shared files. |

A file for each VM, as cloud-init makes, would be 40,000 questions. So only 128 are asked, and any other local file counts as being nowhere else.
QEMU's `query-migrate` says whether a device blocks a migration. libvirt marks a domain as tainted for that question, so it is asked only if the XML has such a device.
`hypervisor-cpu-compare` is believed only if it accepts the host on which the guest is running.

Counting a running domain's present memory instead of its stored definition's was tried, and taken back: a restart needs the stored size, and the report has one field. Memory that was only plugged in live is still not counted.

## Sampling

A request that named no host built the planner's view of every host under the lock. It now looks at 64 that pass the cheap tests, and at eight times as many each time that none fits.

| one new disk among 10,000 empty hosts | ms, in three alternating runs of 20 |
| --- | --- |
| a view of every host | 84, 62, 61 |
| a sample | 1.1, 1.2, 1.1 |

These are from the tests' build on a busy machine, with the fleet of the test in `placement/sample.rs`. The sample still shuffles a list of all hosts, which an index could save. A refusal still looks at every host, since it counts the reasons.

In a round of planning, each placement also searched the fleet for an open host in its capped rack. That is now done once a round.
The test of a rack of forty took 40 CPU-seconds before the rule and the ledger of space, 64 with them, and 55 after that change. Those are single runs of the tests' build on a busy machine. An optimized build was not timed.
