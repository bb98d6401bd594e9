# A source that had resumed unwatched passed for a migration that succeeded

Date: 2027-01-05. Finding: review 52. Status: fixed. Found in session 1, during the fixes of the defects from the review of 7da652d4.

## How it showed

A migration's source resumed its guest while its libvirt service was down, and an operator then destroyed and undefined that domain. The new guest was kept, and wrote from a cache that lacked the old one's synced files.

## Cause

A source without the domain counted as a success unless its service had seen the guest resume. [The earlier fix](libvirt-1-resumed-source-and-new-guest-both-write.md) thus took the lack of a witness for evidence.

## Fix

The burden is reversed, and the service's note is gone. A source whose guest has ended counts as a success only on libvirt's word: the result of `virsh migrate`, the state `shut off (migrated)`, or, for a domain that libvirt has
forgotten, `reason=migrated` as the last end in that domain's log. In every other case the new guest is fenced, and the VM boots anew on the source.

The same gap let `disk detach` of the source, `disk attach --force` and a failover make the new guest the writer whenever the source's agent had no guest. They now need the verdict too. The detach exits 3 until then.

## Test

`a_source_that_resumed_and_was_undefined_while_its_service_was_down_is_no_success` in `machines/arrivals.rs`, which was seen to fail without the fix, and `only_the_end_of_the_latest_hypervisor_counts` in `crates/libvirt`.
`a_migration_that_succeeded_while_its_sources_service_was_down_keeps_its_guest` checks the other direction. The stand-in for `virsh` now keeps a log, and gives a reason for a domain that is shut off.

## Cost

A guest that has not yet written after a plain `virsh migrate` is rebooted needlessly if libvirt's word is lost before the verdict. That takes a log that is missing. Until [review 500](review-500-crash-of-libvirtd-reboots-a-migrated-vm.md), a restart of libvirtd where the domain stays defined did it too.
A host whose logs are not in `/var/log/libvirt/qemu` needs `--log-dir`. While the source's service is down, a detach no longer releases the new guest's first write. No type changes. A service of 7da652d4 is believed as before.
