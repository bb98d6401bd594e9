# A source that had resumed and the migrated guest both wrote

Date: 2027-01-05. Finding: libvirt 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

A migration's source was cut off in the last step. libvirt resumed the old guest after 30 s, and that guest synced 50 more files. When the network healed, the new guest was kept, and wrote from the
cache that it had before. The next boot found version 35 after 62 had been synced.

## Cause

The verdict took a running destination and a silent source for an arrival, and its detach made the new guest the writer. `disk attach --force` and a failover did the same. Changing the verdict is
not enough. On NBD the owner does not know that the old guest runs, so it would have let the new guest take the disk once the network had healed.

## Fix

An owner cannot tell the old guest's writes after the switch from those before it. Only the source's hypervisor knows whether it has resumed. So `vms/arrival.rs` lets the new guest become
the writer only if the source has just shown that it has not resumed, or once the source is known to have ended its guest.

- The registry holds the owner's request for a takeover at any other time.
- The verdict waits for a silent source. If the source of a failed migration is found shut off, the VM boots anew there.
- Any other change that ends the source's attachment, such as a failover's, fences the new guest too. `--force` and `vm restart` for the destination are refused until its domain has gone.

## Test

`a_guest_whose_silent_source_has_resumed_never_writes` and `a_failover_does_not_keep_a_guest_whose_source_may_have_resumed` in `machines/arrivals.rs`, and
`a_guest_is_not_given_disks_that_its_source_may_have_written_since_the_switch` in `verdict.rs`. The test `the_only_machine_that_exists_is_kept` now leaves out the one new case, in which that machine's memory may be out of date.

## Cost

A VM whose source dies in the last step, before the new guest has written, is rebooted, where it used to carry on. After a plain `virsh migrate`, a first write can wait for the verdict. No format changes.

## Attempts to break it

The first fix had three holes. Each was reproduced, and has a test in `machines/arrivals.rs` that fails without its mend.

| hole | mend | test |
| --- | --- | --- |
| On NBD, the old guest resumed and wrote, and the new one took the disk, before the registry had heard that the migration failed. | Until libvirt has confirmed the migration, every disk's owner must first enforce that the new guest has read. The source then surveys its domains, and must not find the old guest running. | `a_guest_whose_source_has_resumed_unnoticed_never_writes` |
| A source that had resumed and written, and was then paused, passed for one that was still at the switch. | The service says whether it was a migration that paused the domain. If not, the source is kept. | `a_source_that_was_paused_after_it_had_resumed_is_kept` |
| The source's service was silent, and its guest had resumed, written and ended. The agent's report that no guest was left passed for a success. | The verdict waits for the service. | `a_silent_source_whose_guest_has_ended_is_not_taken_for_a_migration_that_succeeded` |

The first mend also covers an owner that is cut off before it hears of the takeover, which was found by reading. Its old guest's next write now waits for the registry.

Two tests let the new guest write while the stand-in for `virsh` showed the source as running, which is the first hole. They now stop the source for that write, as libvirt does, and check what they did before:
`if_the_last_reply_is_lost_the_machine_that_has_the_disks_is_kept` and `a_migrated_guest_takes_all_its_disks_with_its_first_write`.

A first write that comes before libvirt's confirmation now waits for the leader, a report of each owner, and a survey at the source. If the source's service has died, it waits until that is back, or until an
operator detaches the source. No format changes.

One case stays. The old guest resumes and writes, and its domain is then destroyed and undefined before its host has been asked. After a plain `virsh migrate`, whose result Tidewater never learns, destroying it is enough.
That is exactly what a migration that succeeds leaves behind, and no owner knows the instant of the switch, so no survivor can tell the two apart.

That case is `review 52`, which the next section narrows. Two scenarios in `lost_reply.rs` reproduced it. In one, the old guest had synced version 32, and the new one wrote on from version 11. Destroying alone did not show it while the
controllers ran: they saw the source fall silent, counted the plain migration as failed, and kept the VM on the source. It did show once they were down during the cut.

The two changed tests have had a second reading. The old ones required a write to succeed while the source ran, which the registry cannot tell from a source that has resumed. The new ones keep every assertion, and the source
runs again before those are checked. `a_guest_whose_source_has_resumed_unnoticed_never_writes` covers the state that they no longer enter. The test of two disks still fails on 7da652d4.

## A source that has resumed and is then removed (`review 52`)

A survivor can tell the two apart after all, if it was watching. The source's libvirt service outlives the domain, and has a task for as long as the migration lasts. If the guest runs when that task ends, and no migration
is under way, the service remembers the task's id. It gives that id when it is asked for the verdict. If the id belongs to this migration, a source that is shut off or absent does not pass for a success: the new guest is
fenced, and the VM boots anew on the source. An id from an earlier migration means nothing, so the note never has to be withdrawn.

The survey before an early takeover had two holes of the same kind, because it rejected only a source that was running. One that had resumed and was then paused or destroyed passed. The survey must now find the guest paused
by the migration. In every other case the write waits for libvirt's confirmation or for the verdict.

The tests are `a_resumed_source_that_was_undefined_is_not_taken_for_a_migration_that_succeeded` and `a_guest_whose_source_has_resumed_and_been_paused_unnoticed_never_writes` in `machines/arrivals.rs`. Both scenarios pass.

No type changes, but the outputs of `AwaitIdle` and `Survey` say more. If an operator repeats a failed `vm move` with `virsh migrate` before any controller has heard of the failure, the VM may be rebooted needlessly.

`review 52` stays open, because the service can miss the resumption, and the outcome is then as before. `a_source_that_resumed_unwatched_is_not_taken_for_a_success` in `lost_reply.rs` shows the first of these cases:

- The service is down, has not received its task, or cannot ask libvirt, until the domain has been destroyed.
- The service restarts between the destruction and the verdict. Its note is only in memory, and a `Mark` would keep it.
- libvirt leaves the guest paused, and an operator resumes it by hand before destroying it.

The next thing to try is libvirt's reason for a domain that is shut off, which tells `destroyed` from `migrated` without a witness. That does not help once the domain is undefined. On vhost-user the source's agent could be the
witness, because it sees the rings start again. On NBD no agent sees the switch.

It has since been [fixed](review-52-unwatched-source-passes-for-a-success.md), in a way that replaces the note in this section.
