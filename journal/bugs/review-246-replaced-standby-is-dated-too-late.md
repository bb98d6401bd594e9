# `disk recover` dated a replaced standby by its retirement

Date: 2027-01-06. Finding: review 246. Status: fixed.

Found by a tester of the operator's tools, in session 2.

## How it showed

A standby was replaced while its host was down. A disk that was later recovered from it had the date of that replacement, and lacked writes from long before
(`lab/defects/failovers/recovered_disk_is_dated_too_late.py`).

## Cause

Every stale copy was dated by its retirement, which is right only for a former owner.

## Fix

A copy that has a recovery point is dated by that point. [Review 291](review-291-former-owner-is-dated-too-late.md) has since corrected the dates of former owners.

## Test

`a_disk_that_is_recovered_from_a_replaced_standby_is_dated_by_its_point` in `crates/controller/tests/api/standbys.rs`.

## Cost

None.
