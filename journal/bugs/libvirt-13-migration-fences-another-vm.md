# Migrating a VM fenced another VM that had been given one of its former disks

Date: 2027-01-05. Finding: libvirt 13. Status: fixed. Found by the review of 7da652d4.

## How it showed

A disk was taken from `web` and plugged into `db`, and kept its label. `vm move web` exited 0, and `db` got I/O errors.

## Cause

A verdict detached every disk with the label from the host that had lost the machine, and a report corrected only a missing label.

## Fix

A disk that the machine is known not to use stays attached while a guest on that host uses it. A running domain whose definition has such a disk also gives it its own
label, so that a failover or a restart of the first VM leaves it alone too.

## Test

`namesakes::a_migration_does_not_fence_another_guest_of_a_disk_with_the_vms_label` and `a_disk_that_one_vm_has_given_up_gets_the_label_of_the_next` in the controller's API tests.

## Cost

A disk that gets a new label leaves its former VM's common points, as it does after `disk set --vm`.

## Attempts to break it

By reading, a disk that is plugged into another VM with `--live` alone keeps its label, so a failover of the labelled VM would still fence it. That has not been reproduced.
