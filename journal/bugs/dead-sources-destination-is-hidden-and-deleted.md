# A dead source's whole destination was hidden, and then deleted

Date: 2027-01-09. Found by: independent testing of recovery. Status: fixed.

## How it showed

The source of a ready move died for good. `failover` said to restore a backup, `disk recover --from` denied that the destination had a copy, and `disk delete` destroyed it.

## Cause

Each of those commands had its own idea of which copies count, and none counted a copy that had neither owned the disk nor a recovery point.

## Fix

All of them use [one ranking](../remains.md), which has such copies too. A destination that still has its role is retired and kept before it is read, so that a returning source cannot write to it.
That costs the move its progress. A deletion keeps it until an operator discards it.

## Tests

`host_down_leads_to_the_destination_of_a_move` and the test after it in lab/acceptance's `advice.rs`, and the story `dead_sources_whole_destination_is_hidden_and_deleted`.
