# A fence was confirmed from the page cache after a failed sync

Date: 2027-01-05. Finding: suspicions 18. Status: fixed. Found by the review of 7da652d4.

## How it showed

The agent was killed during a sync of `attachments` that failed. The next process confirmed the fence, and after a reboot it was gone.

## Cause

The failed sync had left the page clean, so the sync at the next start wrote nothing.

## Fix

`attachments`, `notes`, `doubt` and `counter` are written again when they are opened, as `state` and `pins` already were. `identity` is not, because its time of change is
part of the copy's fingerprint, and it is never replaced in place.

## Test

`a_small_file_that_was_read_after_its_sync_had_failed_survives_a_power_cut`, in `lab/simulation/tests/failed_storage.rs`.

## Cost

Up to four more syncs when a copy is opened.

## Attempts to break it

By reading: each of the four files is written again before its value is used, and the rewrite replaces both copies. No hole was found.
