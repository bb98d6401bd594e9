# An evacuation outdates memory in a file, if a disk had been unplugged before the save

Date: 2027-01-09. Found by: independent testing of the libvirt service. Status: fixed.

## How it showed

A disk was unplugged and deleted, and the VM was saved with `virsh save`. An evacuation took the VM away and exited 0, and the memory was then refused for good.

## Cause

The stamp still named the unplugged disk, so the service took the memory for outdated already and did not report it.

## Fix

The note of a save names only the disks that the domain has.

## Test

`lab/defects/hypervisors/evacuation_outdates_memory_saved_after_an_unplug.py`

## Cost

None.
