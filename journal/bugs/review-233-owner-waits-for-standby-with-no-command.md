# An owner that could not reach its standby after a reboot named no way out

Date: 2027-01-06. Finding: review 233. Status: fixed. Found by a tester of the fix of ownership 13, in session 2.

## How it showed

An owner lost power, and came back while the link to its asynchronous standby was down. The disk stayed down. `disk force-start` was refused, and no alert gave a command, although every wait is promised one.

## Cause

That wait is the agent's and not a roll call's, and its `copy_error` gave only the reason.

## Fix

The alert gives the command that ends the wait, which is `standby remove`, and says what that risks. The runbook says so too.

## Test

`reverted_devices::an_owner_takes_a_flush_that_nobody_has_heard_of_back_from_its_async_standby` in `lab/acceptance` now asks for the command as well. It failed without the fix.

## Cost

None. The wait itself is the cost of [ownership 13](ownership-13-last-flush-undone-on-standby.md).
