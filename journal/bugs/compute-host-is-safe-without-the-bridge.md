# A compute host was called safe without the bridge

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

No server had a volume, the bridge was down, and the controllers restarted. A host with a running server was called safe to power off.

## Cause

A new leader knew of Nova only by the servers that have volumes.

## Fix

The registry notes which hosts the bridge has listed, in `HostEntry::has_nova`.

## Test

`a_new_leader_that_does_not_hear_the_bridge_calls_no_compute_host_safe` among the API's tests.

## Cost

It is a new field of the registry, and so begins at `upgrade finish`. A host that leaves Nova must have its service deleted while the bridge still runs.
