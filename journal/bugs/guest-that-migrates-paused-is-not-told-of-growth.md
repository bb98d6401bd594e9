# Under QEMU 7.2, a guest that migrates while paused is not told that its disk has grown

Date: 2027-01-09. Found by independent testing of the exports. Status: open.

## How it showed

A VM was paused, its disk grew, and it was migrated and resumed. It kept the old size.

## Cause

The new QEMU has read the new size as it started, and version 7.2 interrupts its guest only if its own copy changes.

## Why it is not fixed

No fix was built. The agent could first state a wrong size, so that the true one is a change. It knows neither QEMU's version nor the guest's size, so every guest that migrates could then see a wrong one.

## Tests

`guest_that_migrates_paused_is_not_told_of_growth.py` is expected to fail.
