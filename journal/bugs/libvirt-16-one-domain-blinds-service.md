# One domain whose name is not ASCII disabled the libvirt service

Date: 2027-01-05. Finding: libvirt 16 and security 13. Status: fixed. Found by the review of 7da652d4.

## How it showed

With a domain named `büro` on a host, no VM there could be migrated or had its definition stored.

## Cause

Names were read from the table of `virsh list`, which garbles them in the C locale. Reading that domain then failed, and so did the whole survey.

## Fix

Names and UUIDs come from `virsh list --uuid --id --name`, which prints them as they are. A domain whose definition cannot be read is reported with the one
that was last read, or as unread. The controller concludes nothing about the disks of an unread domain.

## Test

`virsh::tests::no_single_domain_fails_a_survey`.

## Cost

Listing the domains takes two calls of `virsh` in place of one.

## Attempts to break it

The code was read again, and no hole was found.
