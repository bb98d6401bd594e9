# A recovery trusts a time of change that a power cut has undone

Date: 2027-01-06. Finding: review 760. Status: fixed.

Found by the tester of the fix for review 140, in session 4.

## How it showed

An imported disk left its file. Another program wrote to the file and flushed, and the host lost power. `disk recover` then exited 0 with that program's bytes, and dated them as the disk's.

## Cause

The recovery went by the file's time of change, which a power cut can undo while it keeps the write. [Review 140](review-140-return-overwrites-edited-file.md) had closed that gap only for returns.

## Fix

Every stale copy whose imported file is as the disk left it now takes the digest, after a plain move too. After a reboot a recovery waits for the comparison, and is refused unless the digests agree
(`volume/volume/released_import.rs`). A kept copy is exempt, because its file was never given back to its operator.

## Test

`after_a_power_cut_a_disk_is_recovered_from_its_file_only_if_that_has_the_same_contents`, in the acceptance module `returns`. Without the fix it fails, since a plain move leaves no digest, and the story gets the wrong bytes.

## Cost

The host reads an imported file once after a plain move, and `host wait --safe` waits for that. It reads the file again after each reboot, for as long as the stale copy is listed.
If it reboots before it has a digest, the recovery is refused although the file may be sound. The refusal says to import a copy of the file.
