# An adopted VM boots on its old host without its latest writes, if it was migrated without `--persistent` and then got an external snapshot

Date: 2027-01-06. Finding: review 487. Status: open. Found by a tester of the clients and connectors, in session 3.

## How it showed

The guest had synced version 60 of its files, and its boot on the old host found version 29. The later ones were in the overlay on the new host.

## Cause

A bypassed disk is reported only while a domain's definition names it. That of a transient domain names the overlay, and it vanishes when the guest stops. So only the new host knows.

## What is left to try

No fix has been tried yet. The service could report all its marks, and the hook of any host could be refused a disk that some host reports.
