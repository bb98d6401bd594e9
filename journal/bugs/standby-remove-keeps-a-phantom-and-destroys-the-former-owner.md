# `standby remove` keeps a standby that was never made, and destroys the former owner

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

After a failover the new owner died. `standby remove` said that it had kept the standby, and the old host deleted the disk's last copy as it booted.

## Cause

A failover plans a standby on the old host, and discards the former owner as its seed. Only that standby's id was kept, although it had never been made.

## Fix

Any change that keeps a replica on a silent host also keeps the whole copies there that have been discarded.

## Test

The story of the same name.

## Cost

Nothing.
