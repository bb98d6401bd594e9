# A reboot just after a large trim kept a disk down for minutes

Date: 2027-01-06. Finding: review 230. Status: fixed. Found by a tester of the fix of ownership 13, in session 2.

## How it showed

A guest trimmed its disk of 64 GiB, as `mkfs` does, and its host lost power. The disk had an asynchronous standby. It was still down 45 s after the host had come back, and would have needed ten minutes at 1 Gbit/s.

## Cause

The fix of ownership 13 has an owner read all its unsynced blocks from the standby before it serves. It read trimmed blocks like any others.

## Fix

The owner first asks the standby where its holes are, as a rebuild does. It reads only the data, and trims its own image where the standby has a hole.

## Test

`reverted_devices::an_owner_takes_a_large_trim_back_from_its_async_standby_without_reading_it` in `lab/acceptance`. It failed without the fix.

## Cost

There is one more request for each run of unsynced blocks, and 64 of those share a round trip.
