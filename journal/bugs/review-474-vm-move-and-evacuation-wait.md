# A move of a VM and an evacuation waited for each other

Date: 2027-01-06. Finding: review 474. Status: fixed. Found by a tester of the operator's tools, in session 3.

## How it showed

A protected VM was on two hosts, and its standbys were being replaced. The evacuation advised `vm move`. A move to the new standbys' host was accepted, and neither ever ended.

## Cause

No move goes to a host that has a disk's replacement, and these replacements take over only once the VM is on one host.

## Fix

`vm move` refuses that host, and says why.

## Test

`a_vm_on_two_hosts_is_not_moved_to_the_new_standbys_that_wait_for_that_move` in the controller's API tests. It failed without the fix.

## Cost

The VM must first be brought together on another host.
