# A postdated certificate opened the next disk of its name

Date: 2027-01-10. Status: fixed. Found by a model, reading the known limits.

## How it showed

A guest's certificate came from a clock that ran ahead, and was never used. Its disk was deleted, and it then opened the next disk of that name.

## Cause

The new disk told the old guest from the new one by the date alone. That had been called a limit, but only because a certificate without a disk's id had to work.

## Fix

If the registry knows of an earlier disk of the name, the new id carries a time that never comes. Only a certificate with that id then opens it, on older agents too.
A name whose earlier use the registry cannot know still goes by dates. To require an id of every new disk would close that too. It was left, because every tool that issues a certificate before its disk would have to change.

## Test

`a_deleted_disks_certificate_opens_no_export_of_the_next_disk_of_its_name` in the acceptance tests now also tries a certificate that is dated after the deletion. The stories give the rightful guest of a known namesake a certificate with its id.

## Cost

Such a disk's guest needs `tls issue --disk-id`.
