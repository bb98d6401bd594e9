# `disk recover` passed over a forgotten standby that was newer than the recorded one

Date: 2027-01-06. Finding: review 294. Status: fixed.

Found by a tester of the fixes for restores and recoveries, in session 2.

## How it showed

The registry was restored to before a standby's replacement, and the owner was lost and waived. `host_down` said that `disk recover` would use the forgotten standby. It used the old one, which lacked later writes,
and nothing named the other's host (`lab/defects/failovers/recover_passes_over_a_newer_forgotten_standby.py`).

## Cause

A forgotten standby was used only if the record had no seeded one.

## Fix

The forgotten standby is used if it has reported a later position than the recorded one, and can prove that it is a copy of the disk. `--from` still chooses either.

## Test

`a_forgotten_standby_is_recovered_from_if_it_is_newer_than_the_recorded_one` in `lab/acceptance/tests/acceptance/returns.rs`. It failed without the fix.

## Cost

None.
