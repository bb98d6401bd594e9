# `vm move` undoes a change to the mark for autostart that was made just before it

Date: 2027-01-06. Finding: review 258. Status: fixed.

## How it showed

After `virsh autostart web; tidewater vm move web --wait`, the VM was not marked on its new host. `--disable` was undone in the same way.

Found by a tester of the core, in session 2.

## Cause

The mark came from the last survey, which may be a second old.

## Fix

The source reads the mark as it begins the migration, and at first gave it as its task's result. That was lost if the source's service died meanwhile, so since [review 332](libvirt-332-new-autostart-lost-with-service.md) the registry stores it first.

## Test

`a_mark_for_autostart_that_is_changed_just_before_a_migration_is_kept` in the acceptance tests' `machines/faults.rs`. It failed without the fix.

`a_vm_restarts_elsewhere_and_its_old_host_may_not_boot_it_until_it_migrates_back` took a restarted service's first report to mean that the registry had the mark. That report rightly does not count if its survey began before the first orders came. The test now waits for the registry to have the mark.

## Cost

One more call of `virsh` for each migration.
