# A disk that is lost with its removed host raises no alert, and is shown as empty

Date: 2027-01-10. Found by: independent testing of 7fea7fea. Status: fixed.

## How it showed

After `host remove`, `alerts` was empty, and `disk show` said that 0 B was allocated.

## Cause

Both came from the owner's report, and a removed host makes none.

## Fix

`copy_missing` fires for a written-off disk whose host is not registered, unless `disk_waiting` already names it. Without a report of the owner's copy, a disk has `is_allocation_unknown`, and commands print that.
`allocated_bytes` is then the disk's size, as a move's `bytes_remaining` is. A null would have broken the previous release's commands during an upgrade.

## Test

The two stories.

## Cost

None.
