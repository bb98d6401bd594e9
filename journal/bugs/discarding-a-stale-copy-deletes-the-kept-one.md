# Discarding a stale copy that has just expired deletes the kept one

Date: 2027-01-09. Found by: independent testing of the operator's tools. Status: fixed.

## How it showed

A host had a stale and a kept copy. The stale one expired just before `disk discard-copy`, which deleted the other with the same answer.

## Cause

One command meant either copy.

## Fix

`--kept` names the kept copy, and the alert gives it. Without it, a kept copy is not deleted if the history has a move that has left a copy on that host since.
Demanding the flag always would be simpler, but would break every script that follows the runbook. So a stale copy that is older than the kept one, or that a replaced standby has left, is still mistaken in this way.

## Tests

`a_discard_that_may_mean_a_stale_copy_spares_the_kept_one` shows it. The story is `discarding_a_stale_copy_deletes_the_kept_one`.

## Cost

The request has a new field, `kept`. A discard that may mean either copy needs `--kept` to delete the kept one.
