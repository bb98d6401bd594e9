# Two VMs of one name were merged

Date: 2027-01-05. Finding: libvirt 5. Status: fixed. Found by the review of 7da652d4.

## How it showed

The hook gave the disks of two domains on different hosts one label. The entry flipped between the hosts, and evacuating one VM destroyed the other.

## Cause

The hook and the reports knew a domain only by its name.

## Fix

The hook refuses a domain that is not the machine of that name, by the rule in [the fix for moves](libvirt-4-move-destroys-namesake.md). A namesake that
runs already neither claims the entry nor labels its disks. The first label from a report is stored together with the entry, so only one of two such domains wins.

## Test

`namesakes::the_hook_refuses_a_namesake` and `a_running_namesake_does_not_claim_the_machine` in the controller's API tests.

## Cost

The second of two domains with one name does not start until it is renamed.

## Attempts to break it

The code was read again, and no hole was found.
