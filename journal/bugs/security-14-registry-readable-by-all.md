# Every user of a machine could read a new embedded registry

Date: 2027-01-05. Finding: security 14. Status: fixed. Found by the review of 7da652d4.

## How it showed

With `controller --store` or `registry restore` on a new directory, the user nobody read the key of the grants from `registry.redb`. That file also holds the passwords of VMs' consoles.

## Cause

The directory and the file were made with the default modes. Only the package's own directory was private.

## Fix

One function makes the directory with mode 0700 and the file with 0600, for a new store and for a restored one. It also takes others' rights from an existing file when the store is opened.

## Test

`no_other_user_can_read_a_new_store_or_a_restored_one_or_one_that_was_readable` in `crates/registry/tests/stores/embedded.rs`, and `lab/defects/security/registry_is_readable_by_all.py`.

## Cost

A store that one user has restored must be given to the controller's user before that can read it, as it already had to be before that could write it.

## Attempts to break it

The code was read again, and no hole was found. The test fails without the fix.
