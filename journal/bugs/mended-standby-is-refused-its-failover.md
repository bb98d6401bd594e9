# A standby whose damaged block a verification has found is said to differ after it is mended, and is refused its failover

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

The images were equal again, but `copy_differs` said that either may be wrong, and the failover was refused.

## Cause

A replica calls a block that it cannot read different. The owner could not tell that from two sound blocks that differ.

## Fix

The replica names its unreadable blocks before it sends differing ones. The owner sends those again in any case, so it leaves them out of the difference. Until they have arrived, `copy_error` holds the replica back.

## Test

`lab/defects/damage/mended_standby_is_refused_its_failover.py`

## Cost

None.
