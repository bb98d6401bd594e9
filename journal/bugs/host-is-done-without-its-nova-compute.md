# A host was done without its nova-compute

Date: 2027-01-10. Found by: a model, testing clients and connectors. Status: fixed.

## How it showed

A patch without a reboot left nova-compute stopped, and the host was done at once.

## Cause

Any heartbeat of the same boot counted, even one from before the patch.

## Fix

The heartbeat must be one that a survey from after the patch did not show yet.

## Test

The test of a rollout in `crates/controller/tests/api/nova.rs` now sends a heartbeat just before the patch ends.

## Cost

A host is done up to two of Nova's heartbeats later, which is 20 s by default.
