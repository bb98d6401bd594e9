# A restart of the standbys' host cost a VM on two hosts its only common point

Date: 2027-01-06. Finding: review 220. Status: fixed.
Found by a tester of the fixes for whole VMs and for waits, in session 2.

## How it showed

A protected VM was apart, and the host of its standbys was being evacuated. That host's agent was stopped for a few seconds, the replacements took over, and `vm recover` found no common point.
In a second story one disk's owner was dead, and the other disk's standby was replaced during a longer absence. 19d6aebb passes both.

## Cause

The fix of controller 13 let the replacements of a VM that is apart take over as soon as the old host was known to be down. It assumed that only mending makes replacements, after its delay. It also looked only at each disk's own owner.

## Fix

The old host must have been silent for `--replace-standby-after`, and every disk of the VM must be served (`assess::may_replace_standby`).

## Test

`a_vm_on_two_hosts_keeps_its_common_point_while_that_host_restarts` and `a_vm_that_has_lost_an_owner_keeps_its_common_point` in `controller/tests/api/whole_vms.rs`. Both failed without the fix.

## Cost

The evacuation of a dead host waits for that delay, or for `vm move`, if the host has the standbys of a VM that is apart. While one of that VM's disks is not served, its others keep their dead standbys. `move_stuck` fires in both cases.
