# A host was done before its delayed reboot

Date: 2027-01-09. Found by: a review of the documented limits. Status: fixed.

## How it showed

A command of `--exec` arranged a reboot of which systemd knew nothing. Without `--expect-reboot`, the host was refilled first.

## Cause

The default assumed that no reboot follows.

## Fix

`rollout start --exec` demands `--expect-reboot` or `--no-reboot`, and otherwise exits 2 before anything has changed. That breaks scripts which gave neither.
Expecting a reboot by default would instead fail a sound canary after an hour. The patcher reports only after its own reboot, so it needs no choice.
No choice is demanded of an orchestrator or of a caller of the API, because `rollout start` cannot tell those from the patcher. An orchestrator that says `done` before its reboot still needs `--expect-reboot`.

## Test

`rollouts::workers::a_command_is_refused_unless_it_is_known_whether_a_reboot_follows`.
