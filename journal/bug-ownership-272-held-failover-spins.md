# A standby spins while its failover is held

Date: 2027-01-06. Finding: review 272. Status: open.
Found by a developer who followed up a suspicion about held failovers, in session 2.

## How it showed

One standby's host was paused during the failover of a VM with two disks. The other standby began its failover 632 times in 3 s, each time with a warning and with requests to a controller. No disk changed hands.

## Cause

This comes from reading. `Failover::observe` forgets the promotion, and with it the pause before the next try, as soon as the copy asks for the disk. The request is refused because the promotion is held.
The promotion then counts as new, and its owner has been silent for long enough already.

## What is left to try

No fix has been built yet. The machine could keep the promotion and its pause while the copy's own request is pending. That delays a released failover by up to 0.1 s, and the ownership models must be run again.
