# A failover started a VM whose storage it could not fence

Date: 2027-01-05. Finding: libvirt 9. Status: fixed. Found by the review of 7da652d4.

## How it showed

A VM had a second disk on network storage, and its host was cut off. After the failover two guests wrote to one ext4. With a disk in a local file, the VM booted on whatever the new host had at that path.

## Cause

The task that restarts a VM did not look at the domain's other disks.

## Fix

Writable storage that is not reached through an attachment is *foreign*. The task defines such a domain, but neither starts it nor marks it for autostart, and fails with the reason. An operator overrides
that with `virsh start` on the new host, after which the task succeeds. Later tries of the task keep the operator's edits of the definition. The check does not apply on the host where the guest last ran.

## Test

`machines::restarts::only_an_operator_starts_a_vm_with_a_disk_that_cannot_be_fenced` in `lab/acceptance`, and `xml::tests::all_writable_storage_without_an_attachment_is_foreign`.

## Cost

Such a VM stays down until an operator acts, even if its other storage is shared and its old host is really dead. The service's orders gain `returning`, and the machine's entry `last_ran_on`.

## Attempts to break it

Its scenarios passed again with the other fixes to libvirt in place. A TPM is state of the same kind: the failover started the VM with an empty one, and moving the VM back would have overwritten the only copy of its keys. Such a VM is now left to an operator too, at the
cost of its automatic restart (`machines::restarts::a_vm_with_a_tpm_is_started_only_on_the_host_that_has_its_keys`). UEFI variables were lost too, which was [review 70](review-70-failover-loses-uefi-variables.md).
