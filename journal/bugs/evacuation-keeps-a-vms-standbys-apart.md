# An evacuation kept a VM's standbys apart

Date: 2027-01-09. Found by: independent testing of the promises. Status: fixed.

## How it showed

One standby had a replacement on a third host, and the other had none. The evacuation never ended, and the VM had no common point.

## Cause

Mending compared standbys only with standbys, and replacements only with replacements.

## Fix

`standbys_host` alone says where a unit's standbys belong, and mending moves any that is elsewhere. It begins after 3 s, whatever `--replace-standby-after` says, if one of their hosts is being emptied.

## Test

The story `standbys/evacuation_keeps_a_vms_standbys_apart.py`.

## Cost

A standby on the wrong host is seeded anew, and while one of those hosts is being emptied that does not wait for `--replace-standby-after`.
