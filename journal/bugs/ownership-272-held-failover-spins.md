# A standby spins while its failover is held

Date: 2027-01-06. Finding: review 272. Status: fixed.
Found by a developer who followed up a suspicion about held failovers, in session 2.

## How it showed

One standby's host was paused during the failover of a VM with two disks. The other standby began its failover 632 times in 3 s, each time with a warning and with requests to a controller. No disk changed hands.

## Cause

`Failover::observe` forgot the promotion, and with it the pause before the next try, as soon as the copy asked for the disk. The request was refused because the promotion was held.
The promotion then counted as new, and its owner had been silent for long enough already.

## Fix

The machine keeps the promotion and its pause while the copy's own request for that failover is pending. If the pause ends first, the next try waits for the answer. The owner is fenced by then, so no fence comes earlier than it did.

## Test

`a_standby_whose_request_is_refused_pauses_before_it_asks_again` in `crates/ownership/tests/machine.rs`, which fails without the fix.

## Cost

A failover that has been released may begin up to 0.1 s later.
