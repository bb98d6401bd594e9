# A recovery said that its source was gone while the agent was still opening it

Date: 2027-01-06. Finding: review 296. Status: fixed.

Found by a tester of the fixes for restores and recoveries, in session 2.

## How it showed

An existing test failed now and then. It ran `disk recover` just after an agent's restart, and was told that the copy to recover from was gone (`lab/defects/failovers/recovery_fails_as_its_agent_starts.py`).

## Cause

Each disk's task opens its own copies, and the new disk's task looked for its source only among those that were open.

## Fix

A recovery waits for a source that was found at start-up until its disk has tried to open it.

## Test

`a_recovery_waits_for_a_restarted_agent_to_open_its_source` in `lab/acceptance/tests/acceptance/returns.rs`. It stalls the opening of the source at the crash point `copy-before-open`, and was seen to fail without the fix.

## Cost

None.
