# A deletion keeps a standby that was never made, and destroys the former owner

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

After a failover the new owner died, and the disk was deleted. The old host deleted the disk's last copy as it booted.

## Cause

A failover plans a standby on the old host, and discards the former owner as its seed. Only that standby's id was kept, although it had never been made.

## Fix

It is [that of `standby remove`](standby-remove-keeps-a-phantom-and-destroys-the-former-owner.md). A deletion without any whole copy in reach also keeps every discarded one on a silent host.

## Test

The story of the same name.

## Cost

Nothing.
