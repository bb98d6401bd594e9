# A return does not put a disk back into its imported file if the path has a symbolic link

Date: 2027-01-06. Finding: review 255. Status: fixed.

## How it showed

The return made a second image under `--data`, and the unchanged file stayed out of date.

Found by a tester of the operator's tools, in session 2.

## Cause

The agent compared the path as it was typed with the resolved one.

## Fix

A disk has only one imported file, so the agent only asks whether the record offers it to the new copy, as a succession already did.

## Test

`a_disk_that_was_imported_through_a_symbolic_link_returns_into_its_file` in the acceptance tests' `returns.rs`. It failed without the fix.

## Cost

None.
