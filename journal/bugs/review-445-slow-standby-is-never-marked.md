# A slow sync standby was never marked as in sync

Date: 2027-01-06. Finding: review 445. Status: fixed. Found by a tester of the core, in session 3.

## How it showed

A standby's drive took 0.6 s for a sync. After the owner's agent had restarted, guests waited for the standby, but it was never marked as in sync again. No alert fired, and `standby promote` was refused when the owner died.

## Cause

The owner gave the standby a fixed 500 ms to confirm the earlier writes, and then began again. The stream tolerates a standby that takes 10 s and more.

## Fix

The standby has 30 s, which is more than the stream allows. The short limit protected nobody: guests went on waiting when it ran out, and the loss of the standby interrupts a confirmation anyway.

## Test

`a_standby_has_as_long_to_confirm_as_guests_would_wait_for_it` in `crates/ownership`, which was seen to fail without the fix. It checks only the limit, and the story checks the effect.

## Cost

None.
