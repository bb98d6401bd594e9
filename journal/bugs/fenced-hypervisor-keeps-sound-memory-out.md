# A fenced hypervisor kept sound memory out

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

`--resume` refused sound memory while an earlier, fenced hypervisor was still connected on the holder's host.

## Cause

Any connection on that host passed for the holder's guest.

## Fix

Connections do not count if the holder has no process and its host reports a fenced guest. Any other process would need a run, which the successor denies it.

## Test

The story.

## Cost

None.
