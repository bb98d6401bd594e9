# After a waiver, `disk recover` denied that the only copy existed

Date: 2027-01-06. Finding: review 244. Status: fixed.

Found by a tester of the operator's tools, in session 2.

## How it showed

A disk's host was lost with the registry, whose backup was older than the standby. Once that host was waived, `disk recover` said that no host had a copy, and no alert named the standby
(`lab/defects/ownership/waiver_hides_a_forgotten_standby.py`).

## Cause

A roll call leaves a forgotten standby unlisted while the record is provisional, so that an operator can still start it. A recovery looked for one only while the disk waited, and the waiver ends the wait.

## Fix

A recovery also looks for one while the record is provisional, and `host_down` names the disks that have one. A standby that only its own host vouches for is used only if `--from` names that host.
`disk force-start` is still refused, as it is for any disk whose owner is only silent.

## Test

`a_forgotten_standby_is_recovered_from_after_its_owner_is_waived` in `crates/controller/tests/api/restores.rs`.

## Cost

None.
