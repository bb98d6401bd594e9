# A move whose destination hung in a sync never ended

Date: 2027-01-05. Finding: mirror 7. Status: fixed.
Found by the review of 7da652d4.

## How it showed

After 80 s, a move with `--give-up 5s` was still copying, with no progress, no error and no alert.

## Cause

A replica saves checkpoints beside its stream, so it went on answering pings, and those counted as contact.

## Fix

A move's destination that has been saving one checkpoint for 10 s is out of contact, whatever else it answers. That time begins when it acknowledges the checkpoint's frame, so a slow link does not count.
The move then shows an error, gives up its place among its host's moves, raises `move_stuck` after a minute, and fails at its `--give-up` time.

The stream is not ended, although the finding advised that. The replica could take no new stream until its sync had ended, and a drive that is only slow must be left to finish. The source's list of
unsaved blocks therefore grows until the move gives up.

## Test

`a_destination_that_hangs_in_a_sync_stops_counting_as_in_contact` in the agent. It was seen to fail with the fix switched off.

## Cost

None.
