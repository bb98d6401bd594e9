# The idle guest of a deleted disk gets the migrated VM of a new disk of that name fenced

Date: 2027-01-06. Finding: review 257. Status: fixed.

## How it showed

A disk was deleted under an idle guest, and its name was used again on that host. When the new disk's VM migrated, it was taken for a second boot. The idle guest also kept the new disk from being detached.

Found by a tester of the clients and connectors, in session 2.

## Cause

An agent knew its guests only by their disk's name.

## Fix

It knows them by the disk's id. Its reports count guests by name, and leave out those of a deleted disk while the host knows another by that name. A host that had no part in the new disk still counted the old guest, which is [review 331](exports-331-old-guest-counted-for-namesake.md).

## Test

`the_guest_of_a_deleted_disk_does_not_keep_its_namesake_attached` in the acceptance tests' `attachments.rs`, which failed without the fix, and `the_guest_of_a_deleted_disk_is_not_that_of_its_namesake` in `agent/src/context/guests.rs`.

## Cost

None.
