# A repaired standby counts as limping for 50 s or more behind a guest that fills its link

Date: 2027-01-09. Found by: an audit of the journal. Status: fixed.

## How it showed

A standby's drive was repaired while its guest wrote faster than the link. After 30 s the standby still counted as limping. Guests that wrote 1 or 2 MiB at a time did not show it.

## Cause

Its confirmations queued behind the data, so they proved nothing, and it earned its credit five times more slowly.

## Fix

While a standby on probation is saturated, each look also has it make one small durable write. A prompt answer earns the full credit. A standby whose drive cannot keep up with its guest still needs five times as long, because nothing then tells it from one that limps.

## Test

`lab/defects/damage/repaired_standby_stays_out_behind_a_busy_guest.py`

## Cost

One small durable write a second on each of the two drives, during such a probation.
