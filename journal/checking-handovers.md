# Checking runs and handovers

Date: 2027-01-08.

## The problem

[Handovers](handover.md) replaced the rules by which Tidewater guessed the rightful guest. Torture's checker, two trials and about forty stories encoded those rules, and played every hypervisor from one process, which the new rules refuse.
Each had to be replaced by a check that is as strict. [The list of replacements](bugs/stories-of-the-old-rules.md) has old beside new.

## A process for each hypervisor

| option | for | against |
| --- | --- | --- |
| Real QEMUs. | Nothing is modelled. | A story cannot choose the order of single requests, and each takes seconds to boot. |
| The whole model guest in a child, behind remote calls. | The process does what it is taken to do. | Stories read and forge the guest's memory, so every such line would need a call of its own. |
| A child that only calls `connect`, and hands the socket to the story. | The kernel names the caller of `connect` as the peer, so the agent sees the same. It is 15 lines, and older stories run unchanged. | It would stop working if the agent asked who *sends* each message. |

The third was chosen. The stories of review 646, 782, 476 and 774 use real QEMUs, so they would notice if the two ever differed.

## Twenty-seven stories became three tables

Their scripts were nearly the same, and each used one protocol. The tables have one case for each story and variant, and play it on every protocol on which the promise holds.

To see that they can fail, they were run on 14f354d1 through a wrapper that turned `--successor` and `--resume` into `--migrating`, and `disk handover` into nothing. Of 152 runs, 97 reported a defect, 50 passed, and 5 met mistakes of the rig, which were then corrected. Those that passed are cases of defects
which that release had fixed on that protocol, or in which its marks in guest memory happened to help. Many of the second boots fail there at their read, which the old rules allowed, so that run says little about their later checks.

## What writing them found

**The first design let a fenced guest come back by migrating.** A VM on ash is fenced, and another boots on birch. ash is then evacuated by the documented script. `disk attach --successor` succeeded, because birch held the disk,
and `disk handover` read its source from the record, so nothing named the VM that was really being sent. Marks in guest memory used to stop this on vhost-user. Porting the story of exports 2 showed it before any code ran.
The answer was `--from`, and the refusal of a successor once the holder's run has ended. A script that leaves `--from` out could still give a *running* guest's disk to a fenced one, which is [review 960](bugs/review-960-fenced-memory-passes-for-the-holders.md).

## Torture

- **A waiting successor would have stopped the whole disk.** Guests hold a lock while they have requests in flight, so that a rollback can have an idle disk. A successor that never gets its handover would hold it for 20 s.
  One option was to let the guest give the handover itself, but then no other command would race with it. Instead the operator gives it, and the guest gives up after 1 s unless a handover has exited 0 by then.
- **Guests take no notice of handovers.** A third write at once, whether or not one comes, and the others' guests are no longer stopped for a migration. So every kind of guest meets every kind of handover.
- **The checker lost its model of guests' activity,** which was 130 lines, and all reasoning about goodbyes and vacancies. Only commands decide now.
- **It can fail.** With the mutant `successor-reads`, a run of 40 s reported `SuccessorServed` 13 times.
- It still uses TCP, so it cannot see whether an attachment serves one process. The trial `guests` checks that under load.

## Wrong guesses

- A trial expected `disk handover --vm` to be refused if any disk of the VM had no successor. It passes over disks that no process uses, such as one that was added for the next boot. The trial now has guests, and P130 says so.
- A story restored the registry, killed the owner, and expected to promote the sync standby. That is refused if the standby has seen a later record than the backup's. The story now cuts the standby off from the controller first, which is also the harder case.
- Two of 152 clusters drew the same loopback address, and one story found the other's disk. The rig now claims its address.

## The first runs

These were on debug builds, on a machine with a load of 50 to 190.

| what ran | result |
| --- | --- |
| The 135 stories that attach a disk and need no libvirt, at de6f0b1c | 131 pass, and the limits history 1, history 9 and review 324 show. **Review 256 fails again,** in three runs of three: with no keepalive left, a monitor's connections get a live guest on a plain export disconnected. |
| Torture's six tests, on the branch and at de6f0b1c | All pass, both times. |
| The trials `guests`, `storage`, `security` and `operations`, and the drills `fences` and `failovers`, at de6f0b1c | 99 promises held, and none was broken. Of the new ones, P137, P140, P145 and P148 have no check from outside. |
| The trial `copies`, and four stories under libvirt, on the branch | All held. |
| The storm, twice with seed 1, on the branch | In the first run the controller vanished while it was paused, and logged nothing. Its exit status was lost, so the storm now reports that earlier. The second run had the same faults, and every promise held. **The cause is unknown.** |
| Torture with `--upgrade-from`, on the branch | It failed once it had lost the registry, because a new controller on an empty store refuses the old agents. The runbook says to start an older controller first, which torture does not do. A run without that fault passed. |
