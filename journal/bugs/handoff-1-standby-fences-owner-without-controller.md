# A standby fenced its healthy owner although no controller was up

Date: 2027-01-05. Finding: handoff 1. Status: fixed.
Found by the review of 7da652d4.

## How it showed

The controllers went down just after `standby promote`. The handoff noticed, and was given up. The standby fenced the owner all the same, and the guest hung until a controller returned.

## Cause

Only a new epoch undoes a fence, but the failover raised its fence without the check for a controller that both ends of a handoff make.

## Fix

Each wait of the failover that a fence may follow ends only just after a controller has answered, and its record has shown the same promotion in the same epoch
(`agent/copy/standby.rs`). If the check fails, the owner is watched anew.

The controllers can still die in the milliseconds between that check and the compare-and-swap, as they can after a handoff's check. The guest then waits, which docs/concepts.md says.
No order of the steps avoids that, since the fence must be durable before the epoch is asked for.

## Test

`a_standby_fences_its_owner_only_while_a_controller_answers`, among the agent's scripted tests. It was seen to fail with the fix switched off.

## Cost

A failover makes one more request to a controller, and one more each time that it tries again.
