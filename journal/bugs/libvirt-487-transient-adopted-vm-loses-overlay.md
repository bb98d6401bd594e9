# An adopted VM boots on its old host without its latest writes, if it was migrated without `--persistent` and then got an external snapshot

Date: 2027-01-06. Finding: review 487. Status: fixed. Found by a tester of the clients and connectors, in session 3.

## How it showed

The guest had synced version 60 of its files, and its boot on the old host found version 29. The later ones were in the overlay on the new host.

## Cause

A bypassed disk is reported only while a domain's definition names it. That of a transient domain names the overlay, and it vanishes when the guest stops. So only the new host knows.

## Fix

The service reports all its marks. A boot is refused if another host to which a disk is attached reports that disk as bypassed. Marks on other hosts do not count, because they may be about an earlier disk of that name.

## Test

`namesakes::a_disk_that_its_last_host_knows_to_be_bypassed_boots_nowhere_else` in the controller's API tests.

## Cost

None. An operator who first detaches the disk from that host, or attaches it elsewhere with `--force`, is not warned.
