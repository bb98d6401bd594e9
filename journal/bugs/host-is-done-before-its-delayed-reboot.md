# A host was done before its delayed reboot

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed.

## How it showed

A command of `--exec` arranged a reboot of which systemd knew nothing. Without `--expect-reboot`, the host was refilled first.

## Cause

The default assumed that no reboot follows.

## Fix

`rollout start` demands `--expect-reboot` or `--no-reboot`, and otherwise exits 2 before anything has changed. The API demands `options.expect_reboot` likewise. That breaks scripts which gave neither. Dry runs and running rollouts are not affected.
Expecting a reboot by default would instead fail a sound canary after an hour.

At first only `--exec` had to choose, which left an orchestrator that says `done` before its reboot unguarded. The patcher reports only after its own reboot, but `rollout start` cannot tell that no orchestrator will take a host first.
The previous release's command line always sends the field, so it works as before.

## Test

`rollouts::workers::a_rollout_is_refused_unless_it_is_known_whether_a_reboot_follows`.

## Cost

A script that starts a rollout must give `--expect-reboot` or `--no-reboot`.
