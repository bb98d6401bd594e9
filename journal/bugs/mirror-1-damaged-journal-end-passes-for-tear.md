# A damaged sector at the end of a standby's journal passed for a torn write

Date: 2027-01-05. Finding: mirror 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

A sector was damaged, and the standby's agent was killed. The standby went back to an older point with no error, and was promoted without a flushed write.
Suspicions 1 is the same at the end of the older segment, where a write from the middle of the history went missing.

## Cause

The only proof that a record had been durable was the next record, in the same sector.

## Fix

After each sync of a recovery point, the state file is told where that point ends. It is not synced for that, so the proof survives a kill at once, and a power cut
from the next checkpoint on. No stream therefore resumes after a lost record. A segment that is finished gets a durable empty record in a later block. A journal
that ends before either is damaged, and the standby gives up its point and is compared by hash.

## Test

The two tests `a_damaged_sector_at_the_end_of_*` in `lab/simulation/tests/damaged_staging.rs`.

The script of suspicions 1 damaged the file's last sector, which now holds only the new empty record. It now damages the last sector of the records before that one.

## Cost

Two writes to the page cache for each sync of the journal, and one more sync for each segment. This was not measured. Both proofs use fields that the format had.

## Attempts to break it

`power_cut_hides_damaged_journal_end.py` damages the last sector after a power cut, when the state file's note is not durable yet. Nothing is lost in silence. The
standby is in doubt, so its promotion is refused until its owner has sent everything since the last checkpoint again.
