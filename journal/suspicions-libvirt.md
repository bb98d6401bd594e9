# Suspicions about VMs under libvirt

Date: 2027-01-05. The first three came from reading the code.

## A VM that an earlier version adopted was not watched for snapshots

It was so. Only a note in the running domain's metadata named its adopted disks, and 7da652d4 wrote none. The service now adds the note for each disk that the running domain has on NBD while its stored
definition has the same disk on vhost-user. A guest that was already on an overlay when its service was upgraded is not found, because it looks like one whose definition an operator has edited.
`a_disk_that_an_earlier_version_has_adopted_gets_its_note` in `crates/libvirt` covers it. It costs one more `virsh` command at each change of a domain that uses NBD.

## A clone with a VM's name and UUID counted as that VM

It was so, if the clone had none of Tidewater's disks. A move to the clone's host failed, the verdict took the clone for the migration's leftover, and it was destroyed and undefined. A clone that runs is now a namesake,
so the move is refused and a plain migration is not admitted. One that is shut off still counts as an old definition of the VM, as it does for libvirt, and a migration replaces it.
`a_running_clone_with_the_uuid_of_a_vm_is_not_removed_by_a_move_to_its_host` in `machines/restarts.rs` was seen to fail without the fix.

## A disk that was plugged into another VM with `--live` alone could be fenced by its former VM's failover

A failover does not do that. Such a disk keeps its former label, but the failover fences only the attachments to the failed host. If the disk is attached to any other, it does not restart the VM, and names that disk and
that host (`a_failover_says_so_if_a_disk_on_a_third_host_keeps_it_from_starting_a_vm`). Only `vm restart` then fences the other guest, as that message and the documents say. `disk set --vm` avoids both.

## Seven more, from the review of 7da652d4

These were settled on 2027-01-06, by reading unless a test is named.

| suspicion | verdict |
| --- | --- |
| `disk attach --force` or a failover makes a migration's new guest the writer, although the old one has written since the switch. | Fixed by [libvirt 1](bugs/libvirt-1-resumed-source-and-new-guest-both-write.md). |
| A failover says nothing of a VM that has a disk on a third host. | Fixed, as the section above says. |
| `vm restart` takes a namesake or an old, fenced guest for the restarted VM. | It is refused if the host reports either, and its task does not see a domain with another identity (`Virsh::recognise`). A clone with the VM's UUID that starts between the order and the task was not tried. |
| `virsh blockcopy --pivot` leaves an adopted VM's stored definition on the Tidewater disk. | Fixed by [libvirt 12](bugs/libvirt-12-snapshot-after-adoption-lost.md). `review 100` is what remains. |
| A reinstalled host makes the registry delete its VMs' definitions. | Fixed by [libvirt 20](bugs/libvirt-20-vm-forgotten-after-a-migration.md). |
| Removing `<blockio>`, as advised, changes a guest's sector size. | Reproduced and fixed as [review 301](bugs/review-301-adoption-changes-the-sector-size.md). |
| A failover loses UEFI variables and a TPM's state. | The variables are fixed by [review 70](bugs/review-70-failover-loses-uefi-variables.md). A VM with a TPM is not started on another host unless an operator does so. |
