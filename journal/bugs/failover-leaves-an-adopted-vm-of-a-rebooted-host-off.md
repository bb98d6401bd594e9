# A failover leaves an adopted VM of a rebooted host off

Date: 2027-01-09. Found by: independent testing of libvirt. Status: fixed.

## How it showed

A host crashed and came back without its agent. The failover exited 0, and did not start a VM that had been adopted since its boot.

## Cause

Only the hook noted a running guest, and only as that started with Tidewater's disks.

## Fix

The service also notes each guest that it finds with such a disk. That alone did not pass the story, whose host is back within seconds: the agent's report from before the crash still counted. Only one that was made after the service's counts now.

## Test

The story of the same name.

## Cost

Nothing.
