# A fenced guest's refused writes used up the disk's limit

Date: 2027-01-05. Finding: suspicions 14. Status: fixed.
Found by the review of 7da652d4.

## How it showed

A fenced guest kept writing on its old connection. Each write was refused, but its successor's write waited behind them for over 15 s.

## Cause

A request paid the disk's limit before the gate looked at its sender.

## Fix

A request skips the limiter, or leaves it, as soon as the gate's attachments forbid it. That also covers a write through a plain export of a disk that is attached. The gate still makes the decision.

## Test

`a_fenced_guests_requests_neither_wait_for_the_disks_limit_nor_use_it_up` in the agent. It was seen to fail with the fix switched off.

## Cost

A request to a disk with a limit takes the gate's lock once more.
