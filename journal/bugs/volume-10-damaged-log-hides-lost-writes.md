# One damaged byte in the staging log or the last commit lost writes silently

Date: 2027-01-05. Finding: volume 10. Status: fixed. Found by the review of 7da652d4.

## How it showed

After a kill, acknowledged writes were missing and the guest's flush succeeded. After a power cut, a write with FUA read as old.

## Cause

The first invalid record was taken for the end of each log.

## Fix

Each write to the staging log ends with an empty record which says that all before it is whole. While the page cache is known to have lasted, records that end
before such a proof are damaged, and the copy admits a loss, which disconnects its guests.

A torn commit cannot be told from a damaged one, so each commit is written twice, in the same durable write. Either copy will do.

## Test

`damage_to_any_byte_of_a_staged_write_is_admitted_after_a_kill` and `damage_to_any_byte_of_one_copy_of_a_commit_loses_nothing`, in `lab/simulation/tests/failed_storage.rs`.
The test which expected one damaged byte of an earlier commit to keep the copy from opening now damages both copies. The second new test covers its old cases, and
requires that nothing is lost.

## Cost

A commit writes twice as many bytes, so the log is closed and opened twice as often. This was not measured. Logs that an earlier version wrote are read as before.

## Attempts to break it

A whole last sector of a staging file that reads as zeroes takes the proof with it, and the loss of those unflushed writes is then hidden. That is open as review 41.
A version that writes each commit once refuses the copy's files, so it never meets the new records.
