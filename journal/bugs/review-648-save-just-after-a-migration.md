# Memory that was saved just after a migration could not be restored

Date: 2027-01-06. Finding: review 648. Status: fixed. Found by a tester of the clients and connectors, in session 4.

## How it showed

A VM migrated, left its definition on the source, and saved its memory at once. `vm show` said that the migration had failed, and the restore was refused because the disk had been detached.

## Cause

If the domain was shut off on both hosts, the verdict chose the source, even if libvirt had confirmed the migration.

## Fix

A confirmed migration has arrived, also if its guest has stopped since.

## Test

`a_guest_that_has_stopped_after_a_confirmed_migration_belongs_on_its_new_host` in `verdict.rs`, which was seen to fail without the fix.

## Cost

None.
