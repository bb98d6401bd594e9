# A move destroyed an unrelated domain of the same name

Date: 2027-01-05. Finding: libvirt 4. Status: fixed. Found by the review of 7da652d4.

## How it showed

libvirt refused a migration because the destination had another domain of that name. The verdict took that domain for a leftover, and had it
destroyed. If the VM was shut off, the other domain was taken for the machine that had arrived.

## Cause

A domain was known only by its name, which is unique only on one host.

## Fix

The machine's entry holds its domain's UUID and disks, and one function, `Identity::matches`, tells that domain from a namesake. The controller reads
reports through it (`controller/domains.rs`), and the service applies it before each task, which then sees no namesake. A host with a namesake is no destination.

The UUID alone would not do. XML without a UUID gets a new one each time that it is defined, and a domain that has the VM's disks must be treated
as that VM. XML that was copied for another VM may keep the UUID, with other disks.

## Test

`namesakes::a_host_with_a_namesake_is_no_destination` and `a_namesake_is_no_evidence_that_a_machine_has_arrived` in the controller's API tests, and
`virsh::tests::a_task_sees_the_domain_of_its_vm_and_no_namesake`.

## Cost

Entries, reports, orders and the hook's request gain optional fields. An entry without them gets them from its host's next report, and until then any
domain that has one of the VM's disks is the VM. Each task begins with up to two more calls of `virsh`.

## Attempts to break it

By reading, a domain still counts as the VM if it has the VM's name and UUID and none of Tidewater's disks. Nothing else was found.
