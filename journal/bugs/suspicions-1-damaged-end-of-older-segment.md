# A damaged sector at the end of a standby's older journal segment lost a flushed write

Date: 2027-01-05. Finding: suspicions 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

The last sector of a finished segment was damaged, and the standby's agent restarted. A write from the middle of the history went missing, and the standby was promoted.

## Cause

Nothing followed a segment's last record to prove that it had been durable, so the damage passed for a torn write. That is also [the cause of mirror 1](mirror-1-damaged-journal-end-passes-for-tear.md).

## Fix

A finished segment gets a durable empty record in a later block. That entry has the details, the cost and the attempts to break it.

## Test

The two tests `a_damaged_sector_at_the_end_of_*` in `lab/simulation/tests/damaged_staging.rs`, and `lab/defects/damage/damaged_older_segment_loses_flushed_write.py`.

## Cost

One more block and one more sync for each segment that is finished. This was not measured. No format has changed.

## Attempts to break it

The script's new aim was read again. It skips the last block only if that holds nothing but the empty record, so it damages the same records as before.
