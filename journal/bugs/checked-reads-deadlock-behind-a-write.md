# Checked reads deadlocked behind a write

Date: 2027-01-09. Found by: a run of the suite on a busy machine. Status: fixed.

## How it showed

In `disks_that_share_threads_move_with_every_byte_checked`, four disks with async standbys stopped for good. Another run hung too, and gave the threads' stacks.

## Cause

The checksums held a range of blocks from a read's submission until its future was polled to the end. A stream polls several reads on one thread, and blocks there when it reads a snapshot. That read waited behind a guest's write, which waited for a read that the blocked thread no longer polled.

## Fix

A read holds no range. Data that matches a checksum is right, whichever moment the two are from. At a mismatch the read is made again under the range, on a thread that does nothing else meanwhile. Reading snapshots one at a time would have ended this case, but not the same one at a bad sector.

## Test

`a_read_that_is_not_polled_holds_up_no_write`

## Cost

A read that races with a write of the same block may be made twice.
