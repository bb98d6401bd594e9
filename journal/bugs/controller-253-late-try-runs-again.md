# A late first try of `backup begin` runs again, and replaces the backup that has ended since

Date: 2027-01-06. Finding: review 253. Status: fixed.

## How it showed

The first try of `backup begin` was delayed, and arrived after the retry's backup had ended. It replaced that backup with one that stayed `beginning`.
A late try of `evacuation return` likewise uncordoned a host, and one of `host remove` dropped a standby. Its fixer found that one of `host waive --silent` waived a host which had fallen silent since.

Found by a tester of the operator's tools, in session 2.

## Cause

These requests take steps before they look for their stored result. `host waive` and `disk verify --repair` stored none.

## Fix

Each such step first asks `Caller::may_act`, which is false once a result is stored or may have been lost. `host waive` and `disk verify --repair` store their results through `Controller::once`. Two tries that ran at the same time could still both take steps, which is [review 330](controller-330-tries-undo-each-other.md).

## Test

The acceptance tests in `late_tries.rs`, and `a_late_try_of_a_repair_leaves_a_later_difference_alone` in `verifying.rs`. They failed without the fix.

## Cost

`host waive` and `disk verify --repair` write to the registry once more.
