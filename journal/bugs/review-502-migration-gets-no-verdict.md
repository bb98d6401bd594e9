# A migration never got its verdict if libvirtd was down for a few seconds

Date: 2027-01-06. Finding: review 502. Status: fixed. Found by the fixer of [review 500](review-500-crash-of-libvirtd-reboots-a-migrated-vm.md), while varying its story, in session 3.

## How it showed

The source's libvirtd was killed just after the switch, and stayed down for 15 s. A minute after it was back, the VM was still listed as migrating, and `vm move --wait` had not ended.

## Cause

Before a verdict, each host's libvirt service is asked to wait until its domain is idle. That task failed at once without libvirtd, and a failure was final. The controller waited for an answer that nobody would give.

## Fix

Both tasks, `AwaitIdle` and `Receive`, are now repeated until they succeed or are withdrawn, as `Settle` already was.

## Test

`a_migration_gets_its_verdict_once_the_sources_libvirt_is_back` in `machines/arrivals.rs`, which was seen to fail without the fix. It covers the source. No test keeps the destination's libvirtd down.

## Cost

The service logs a warning for each try while libvirtd is down.
