# `disk recover` overlooked a standby's replacement

Date: 2027-01-06. Finding: review 521. Status: fixed.

Found by a tester of the operator's tools, in session 3.

## How it showed

The evacuation of a standby's host had been prepared. That standby fell behind, and the owner was lost. `disk recover` used the older point, and refused `--from` the host of the replacement, which had the later writes
(`lab/defects/failovers/recover_overlooks_a_prepared_standby.py`).

## Cause

The choice of a copy looked at the standby alone.

## Fix

`--from` chooses the standby or its replacement. Without it, the replacement is used if the owner is lost, the standby is not in sync, both hosts are up, and the replacement has a later point and is not known to differ.
While the standby's host is down, nobody knows which is newer, so the command is refused unless `--from` is given.

## Test

`a_lost_disk_is_recovered_from_a_prepared_standby_that_is_newer` in `lab/acceptance/tests/acceptance/preparation.rs`. It failed without the fix.

## Cost

None.
