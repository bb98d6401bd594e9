# A fast clock hid servers from the bridge

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

Nova's clock ran an hour ahead for one change. The bridge saw no new server afterwards, and a host with one was called safe to power off.

## Cause

The bridge asked only for changes after the latest time that it had ever seen.

## Fix

That time never passes the bridge's own clock. The servers of each host that is closed and disabled are also listed in full, so no clock decides whether it is safe.

## Test

The story.

## Cost

Each survey makes one more request for each closed host.
