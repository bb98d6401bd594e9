# A host with libvirt was safe beside an idle client on TCP

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

A client on another machine was idle when the agent restarted. `host wait --safe` exited 0, and the client's next write hung.

## Cause

On a host with libvirt, every run was taken for one of libvirt's.

## Fix

libvirt vouches only for the disks of its machines. Any other run keeps the host unsafe until it is detached.

## Test

`power_off::libvirt_does_not_vouch_for_an_idle_client_that_is_none_of_its_machines`.

## Cost

A host with such a client stays unsafe until the disk is detached.
