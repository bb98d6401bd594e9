# A return failed while its host was registering

Date: 2027-01-05. Finding: a test that failed once. Status: fixed.

Found by the fixer of mirror 11, when an acceptance test of returns failed once.

## How it showed

`a_host_that_is_reverted_to_before_the_handoff_or_emptied_gets_every_byte` failed on a busy machine, because `evacuation return` exited 1 with "a host has just changed".

## Cause

By reading: the request uncordons its hosts with one compare-and-swap each. One of those loses if the host's entry changes at that moment, as it does when an emptied host registers. The answer
was a conflict, which no client repeats.

## Fix

The answer now says that the request should be sent again, which the client does by itself.

## Test

`a_return_is_repeated_if_its_host_changes_while_it_is_being_uncordoned`, in `crates/controller/tests/api/races.rs`, writes the host's entry just ahead of the compare-and-swap.
It was seen to fail with the old answer, which confirms the cause.

## Cost

None.
