# A VM that was being moved ran on both hosts

Date: 2027-01-06. Finding: review 410. Status: fixed. Found by the outside check of the promises, with seed 106, at the end of session 2.

## How it showed

libvirtd was killed on both hosts in a migration's last step. The destination's guest ran and read its disk, the source resumed, and the destination's guest got I/O errors before it was destroyed. No write was lost.

It breaks P89 all the same. Two guests with one address ran on one disk, and the one that was kept went back to before things that the other may have told its clients.

## Cause

libvirt starts the destination's processors before its last reply, and a source that does not get that reply resumes. The [fence](libvirt-1-resumed-source-and-new-guest-both-write.md) only kept the two from both writing.

## Fix

A migration that Tidewater orders for a running guest now has `--suspend`. The source's service resumes the guest at the destination once libvirt has reported success, and so has ended the source. If it does
not, the destination's service resumes the guest after the verdict.

libvirt shows such a guest as paused by an operator. So the registry notes whether the guest was running, and the source begins only once that note is right, as it does for the mark for autostart.

Holding back the losing guest's errors until it is destroyed was rejected. The check would have passed, but the VM would still have run twice.

## Test

`a_guest_does_not_run_at_its_destination_while_its_source_may_resume` and `a_guest_that_its_source_has_not_resumed_is_resumed_by_its_new_host` in `machines/arrivals.rs`.
`a_guest_that_was_paused_just_before_its_move_stays_paused` covers the note.

Four older scenarios in `lost_reply.rs` need both guests to run. They now begin with a plain `virsh migrate`, which still allows that, and keep all their checks.
Three of them also run with `vm move`, as they used to. There the new guest is paused, and must never be resumed from its old memory.

## Cost

Each migration's pause is longer, by the time that libvirt takes to end the source's hypervisor and by one connection to the destination's libvirt. If the source's service dies during a migration, the guest
stays paused until that service is back. It used to run, with its writes waiting. A guest that an operator pauses between its arrival and that late resumption is resumed too.

The orders, the task `Settle` and a VM's entry have new fields, which are used once the cluster's version is 9.

## What stays a limit (review 411)

A plain `virsh migrate` can still run the VM twice, and no hook can prevent it. Its caller chooses whether the guest arrives paused. The hook can change the domain's XML or refuse the migration, but is not
shown that option and cannot set it. To refuse every plain migration would drop a documented feature, and holding the guest's disk requests does not stop its processors. Only one of the two guests can write.

The harmless twin is `virsh migrate --suspend`, which is documented and must work. A second hook logged every call at the destination under libvirt 11.3, with and without that option.
Both got `migrate`, `prepare`, `start` and `started`, with the same arguments and environment, and the same XML apart from its ids and its stamp. All four came before the memory was sent, and none between that and libvirt's event `Resumed Migrated`.
So a hook can neither refuse only the unsafe migration nor hold its guest. Whether the last reply will be lost is not known until after that guest runs.

That leaves the service. In the attempt, `virsh suspend` was repeated at the destination from before the migration until it succeeded. libvirt holds it behind the migration, and carried it out 18 ms after the guest had resumed.
That would shorten the second life without preventing it, and would pause every sound migration a second time, so it was not kept. Only one of the two guests can ever use the disks.
This is no proof that nothing can be done. libvirt's lock manager is asked before either side resumes, and was not tried.

The destination's service now pauses a guest that it has seen running for a second without its disks, and resumes it once they have come (`libvirt/arrivals.rs`). That second spares a sound migration another pause.
A guest that an operator pauses meanwhile is resumed too. The service first has a controller confirm the orders, since a guest that has been handed its disks must go on without one. So nothing is paused while no controller answers. `a_guest_without_its_disks_is_paused_and_is_resumed_only_if_it_gets_them` checks both ends.

The scenarios aim their faults by stopping the destination's libvirtd. Once memory was tunnelled through that daemon, the ordered migrations no longer reached their last step. They now run with `--unencrypted-migration`, and check what they did before.
