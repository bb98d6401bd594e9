# An interrupted repair left a chain of backups wrong for good

Date: 2027-01-05. Finding: exports 8. Status: fixed. Found by the review of 7da652d4.

## How it showed

The controller died during `disk verify --repair`. The block was repaired, the command's retry found no difference, and the next incremental backup did not replace the damaged block that an earlier one had read.

## Cause

The trust in backups ended only when the repair's result was stored, which was after the evidence had been overwritten.

## Fix

Unless every replica is already known to differ, `--repair` first runs a plain verification and stores its result. It repairs only after that.

## Test

`verifying::a_repair_replaces_no_block_before_its_difference_is_stored`. `interrupted_repair_keeps_bad_base.py` exits 0.

## Cost

A repair that no verification has preceded reads the disk twice. A move that is not held fails at the first of those, as it does after any verification that finds a difference.

## Attempts to break it

The code was read for a repair of two replicas of which only one is known to differ. It then compares both first, so every difference that exists at that time is stored before a block is replaced.
