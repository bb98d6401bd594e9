# An unwritable sector in the intent log or the host file still kept a disk down

Date: 2027-01-06. Finding: review 200. Status: fixed.

Found by a tester of the fixes for bad sectors, in session 2.

## How it showed

After a reboot, the sector at the end of the intent log could not be written, and the copy could never be opened. If the sector could not be read either, the copy was served, but
every move and every standby failed. Such a sector in the file `host` kept the agent from starting, although that file holds its value twice.

## Cause

Each recovery appended to the same log, and each new log was written over the same old file. A small file could not be opened unless its damaged half could be repaired.

## Fix

A recovered log that refuses its first new entry is replaced, with all its backlogs. If it refuses an entry that recovery itself needs, it counts as damaged, so the replicas are compared by hash.
A small file is made durable first, and a failed repair is then only logged.

A new log or small file that meets a media error is renamed to `bad-sector.N` (`set_aside_if_bad`). Deleting it would not do, because the next file is likely to get the same blocks.

## Test

`an_intent_log_is_moved_off_a_sector_that_cannot_be_written` and `a_small_file_is_read_although_its_damaged_half_cannot_be_repaired`, in `lab/simulation/tests/bad_sectors.rs`. Both were seen to fail without the fix.

The fix adds a sync, which changed the random histories. One of them then verified a standby whose spill had an unreadable block, and the simulation required that no difference be found. But such a block
[counts as different](volume-9-unreadable-sector-in-a-spare-file.md), so that it is sent again. The simulation now allows a difference only in a verification that begins with such a block, and still requires equal copies afterwards.

## Cost

A directory keeps up to 16 such files until it is deleted, also after an error that has passed. A passing error while recovery appends to the log now costs the backlogs and the unflushed writes, which is admitted, unless the state file cannot be written either.
