# Mending of a VM on two hosts waited for ever to replace a sound standby

Date: 2027-01-06. Finding: review 221. Status: fixed.
Found by a tester of the fixes for whole VMs and for waits, in session 2.

## How it showed

After the promotion of one disk and a move of the other, a protected VM and its standbys were each on two hosts. One standby's host died, and that disk never got another standby. 19d6aebb gave it one.

## Cause

Since the fix of controller 13, mending placed all of a unit's standbys on one host, where they take over together. The sound standby has a part in a common point, so its replacement needs a new one, which a VM that is apart never gets. In a small cluster, no host could take them all.

## Fix

While a unit is apart, mending replaces only its standbys on a host where one of them is out of service (`standbys/mending.rs`).

## Test

`a_vm_on_two_hosts_has_only_its_dead_standby_replaced` in `controller/tests/api/whole_vms.rs`. It failed without the fix.

## Cost

Such a VM's standbys stay on several hosts, as they were, until `vm move` and `vm protect` bring them together.
