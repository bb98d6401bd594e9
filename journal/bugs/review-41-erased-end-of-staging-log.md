# An erased last sector of the staging log hid the loss of its writes

Date: 2027-01-05. Finding: review 41. Status: fixed. Found in an attempt to break the fixes of session 1.

Found in session 1, by the attempts to break the fix of volume 10.

## How it showed

The agent was killed, and the last block of a staging file then read as zeroes. Acknowledged writes were gone, and the guest's next flush succeeded.

## Cause

The empty record which proves that the others are whole followed them directly, and so went with them.

## Fix

That record now starts the next block. It is still part of the same write.

The intent log had the same weakness. Its last entries could vanish with their proof, although the image had their writes, and a replica would then never be sent those blocks. It now
repeats its proof in the next block. That proof is not synced by itself, so after a power cut an erased last block may still look exactly like a torn write.

## Test

`staged_writes_that_go_with_a_bad_sector_are_admitted_after_a_kill` and `an_erased_end_of_the_intent_log_does_not_pass_for_a_torn_write`, in `lab/simulation/tests/bad_sectors.rs`.
Both were seen to fail with the fix switched off.

## Cost

Each staged write copies up to 4 KiB of zeroes more, and each sync of the intent log writes one more page. Neither was measured. Old logs are read as before, and an old version can read the new ones.
