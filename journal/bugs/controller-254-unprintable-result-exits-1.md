# A command that has taken effect exits 1 if its result cannot be printed

Date: 2027-01-06. Finding: review 254. Status: fixed.

## How it showed

With stdout on a full file system, `disk delete` deleted the disk and exited 1, which means that nothing has changed.

Found by a tester of the operator's tools, in session 2.

## Cause

The failure to print was treated as any other error.

## Fix

It gives exit code 3. Exit 0 would hide from a script that it lacks the result.

## Test

`a_result_that_cannot_be_printed_is_exit_3` in the acceptance tests' `command_line.rs`. It failed without the fix.

## Cost

None.
