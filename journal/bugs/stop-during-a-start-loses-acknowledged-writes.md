# An orderly reboot loses acknowledged writes, if it comes while an agent that was killed is opening its copies again

Date: 2027-01-09. Found by: torture's mix of rollbacks, with seed 1933324709. Status: fixed.

## How it showed

An agent was killed, and its host was rebooted in good order 50 ms after its restart. Unflushed writes from just before the kill were gone, and their guests were disconnected. 805ffc35 does the same.

## Cause

Those writes were only in shared memory. A stop closed only the copies that were open already, so nothing stored them.

## Fix

A stop first waits for the copies that are being opened. A host that reboots before its killed agent has been started again still loses such writes, as a power cut would.

## Test

`lab/defects/durability/stop_during_a_start_loses_acknowledged_writes.py`

## Cost

A stop in the first moments of an agent waits for its recovery, and for at most ten seconds after the last copy has been opened.
