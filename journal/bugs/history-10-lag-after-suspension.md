# After the owner's host had been suspended, the lag was too low

Date: 2027-01-05. Finding: history 10. Status: fixed. Found by the review of 7da652d4.

## How it showed

An async standby missed a flushed write, and its owner's host was then suspended for 20 s. Afterwards the lag was shown as 2 to 5 s, and its alert ended.

## Cause

Lag was measured on Linux's monotonic clock, which stops during a suspension. The standby's host and the leader age that figure on the same kind of clock.

## Fix

`api/suspension.rs` notices a suspension by comparing that clock with `CLOCK_BOOTTIME`, and adds it to any time that may span it. All three places use it. To a leader, a suspension now looks like any other pause.
A VM whose hypervisor hides a pause from both of its clocks cannot know of it.

## Test

`a_suspension_counts_for_the_instants_before_it_and_for_no_later_ones` in `crates/api/src/suspension.rs`, and `lab/defects/reports/suspended_host_reports_too_little_lag.py`, which imitates the suspension of a real agent.

## Cost

For one report after a suspension, the lag of a standby that has just caught up may be too high.

## Attempts to break it

The unit test would have passed even if nothing had used the new module. `clocks::lag_is_an_upper_bound_after_the_owners_machine_has_been_suspended` in `lab/acceptance` now suspends a real owner, and fails on 7da652d4.
The suspension of a standby's host or of a leader still has no test.
