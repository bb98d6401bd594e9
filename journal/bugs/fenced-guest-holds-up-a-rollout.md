# After a failover, a host that once had the disk waits for the dead host's fenced guest

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

An empty host stayed `draining`, and asked for `host waive`.

## Cause

A failover ends the disk's last attachment. The dead host's last report still had a guest, which then counted as a client of a plain export that may not know the new owner.

## Fix

A host that the record lists as fenced needs nothing from a former owner. That also holds for a new leader that has never heard the dead host, which was a second case.

## Test

The story.

## Cost

None.
