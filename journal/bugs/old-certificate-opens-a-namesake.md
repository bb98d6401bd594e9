# A deleted disk's certificate opened the next disk of its name

Date: 2027-01-10. Status: fixed.

## How it showed

With TLS and default settings, a former tenant read and overwrote the disk that had taken its disk's name.

## Cause

Agents compared only the certificate's name with the disk's.

## Fix

A disk's id says when its name was last freed, and every export refuses an older certificate. [reused-names.md](../reused-names.md) has the design.

## Test

`security::guests::a_deleted_disks_certificate_opens_no_export_of_the_next_disk_of_its_name`, and the story `security/old_certificate_opens_a_namesake.py` for wrong clocks, lost registries and upgrades.

## Cost

A certificate that was issued long before its disk was made may have to be issued again. Creating a disk scans the tombstones.
