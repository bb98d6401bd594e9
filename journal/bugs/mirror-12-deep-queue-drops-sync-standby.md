# A guest with many large writes outstanding made the owner give up a healthy sync standby

Date: 2027-01-05. Finding: mirror 12. Status: fixed.

## How it showed

Four connections with 32 writes of 1 MiB each took a sync standby out of sync, although the link carried all of them in under 3 s.
Found by the review of 7da652d4.

## Cause

Waiting for the standby bounds each connection, but not their sum. The mirror queue overflowed, and the catch-up that followed was given 2 s.

## Fix

While guests wait for a standby, its stream admits their writes only up to 32 MiB ahead of it, which is half of the queue. Several streams may now hold a
limit at once, so this also works during a move and a replacement. The limit ends with the stream, or once a write has waited for 10 s.

## Test

`writes_that_wait_for_a_sync_standby_cannot_overflow_its_queue` in `lab/simulation/tests/outrun.rs`. It failed with the fix switched off.

## Cost

Each write to a disk with a sync standby takes one more lock. Writes above 64 KiB are staged one at a time, as they are late in a move. That was not measured.
