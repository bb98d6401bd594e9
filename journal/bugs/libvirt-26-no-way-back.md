# A VM that could not start after a failover could not go back either

Date: 2027-01-05. Finding: libvirt 26. Status: fixed. Found by the review of 7da652d4.

## How it showed

The old host returned and lost its domain. `vm move` to that host never ended, and `vm restart` and `virsh start` were refused.

## Cause

A restart that kept failing counted as transit, which nothing could redirect.

## Fix

`vm restart` and `vm move` send a restart whose latest try has failed to the host that they name. They refuse a host on which an old guest still runs, which the restart would take for the new one.

## Test

`machines::restarts::a_vm_that_was_not_started_elsewhere_goes_back_once_its_old_guest_has_ended` in `lab/acceptance`.

## Cost

None.

## Attempts to break it

Its scenario passed again with the other fixes to libvirt in place, and reading the code found no way round the fix.
