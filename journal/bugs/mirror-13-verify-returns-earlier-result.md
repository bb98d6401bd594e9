# A verification could return the result of an earlier one

Date: 2027-01-05. Finding: mirror 13. Status: fixed. Found by the review of 7da652d4.

## How it showed

A second `disk verify` exited 0 for copies that differed before it was started.

## Cause

Every waiting request of the same mode was given the result of the verification that was running.

## Fix

A verification answers only the requests that were waiting when it began.

## Test

`verifying::a_verification_does_not_take_the_result_of_one_that_began_before_it`. `verify_returns_an_earlier_result.py` exits 0.

## Cost

A verification that is asked for during another waits for that one, and then reads the disk again.

## Attempts to break it

The queue of requests was read against a repair and a count that wait together. Each is answered only by a verification that began after it.
