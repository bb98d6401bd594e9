# A crash of the source's libvirtd just after the switch rebooted the migrated VM

Date: 2027-01-06. Finding: review 500. Status: fixed. Found by [the check of every promise](../promise-checks.md), as a breach of P89, in session 3.

## How it showed

The source's libvirtd was killed after it had ended the old guest, and before it had undefined the domain. The new guest had not written yet. It was fenced, and the VM booted anew on the source. No synced file was lost.

## Cause

`virsh migrate` failed, because its connection was gone. The restarted libvirtd no longer knew why the domain was shut off. [The domain's log](review-52-unwatched-source-passes-for-a-success.md) said `reason=migrated`, but it was read only for a domain that libvirt had
forgotten. Even then, the failure of `virsh migrate` would have counted for more.

## Fix

The log is also read when the domain's state is one that a restart of libvirtd or a failed start leaves behind. The first end after the latest start counts, because libvirt may log more.
Libvirt's word that the migration has ended the source's guest now outweighs a failure of `virsh migrate`: a guest that ended so was never resumed.
The definition that such an ordered migration leaves on its source is removed as a leftover.

## Test

`a_migrated_guest_is_kept_if_the_sources_libvirt_crashes_after_ending_the_old_one` in `machines/arrivals.rs`, which was seen to fail without the fix, and two more cases in `only_the_end_of_the_latest_hypervisor_counts`.
The story kills a real libvirtd at that moment.

## Cost

The verdict depends on the format of libvirt's log in more cases. If the log is missing, or libvirtd dies before it has logged the end, the VM boots anew as before. No type changes.
