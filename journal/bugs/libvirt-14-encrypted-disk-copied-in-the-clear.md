# An adoption copied a hot-plugged encrypted disk in the clear

Date: 2027-01-05. Finding: libvirt 14. Status: fixed. Found by the review of 7da652d4.

## How it showed

`vm adopt` exited 0, and the contents of a hot-plugged LUKS disk could be read in `image.raw`.

## Cause

Only the stored definition's disk was checked for encryption and sharing, and a hot-plugged disk is not in that definition.

## Fix

The running disk is checked as well, and first.

## Test

`a_disk_that_is_encrypted_or_shared_only_in_the_running_domain_is_refused` in `crates/libvirt`. The scenario `adoption::a_hot_plugged_encrypted_disk_is_not_copied_in_the_clear` passes.

## Cost

None.

## Attempts to break it

The check was read against a disk that is encrypted or shareable in only one of the two definitions. It runs again just before each switch, and nothing got round it.
