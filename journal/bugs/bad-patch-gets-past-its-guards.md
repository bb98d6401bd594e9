# A bad patch got past a rollout's guards in five ways

Date: 2027-01-10. Status: fixed. Found by a model, testing rollouts and checking the promises.

## How it showed

- A cancellation called a patched host done, although it had not passed its check.
- `rollout work --check` was accepted for a rollout that waited for no check.
- A canary that died after its soak only counted as a failure.
- A canary whose agent kept crashing neither failed nor ended its soak.
- A canary whose drive had died passed its soak.

## Cause

An ended rollout needed no checks, and the command did not compare its flags with the rollout's. A host was a canary only while it soaked. A restart only reset the time in which the host had been heard. And nothing touched the drive of a host without guests.

## Fix

Such a host fails at a cancellation, and `rollout done` opens it. The command is refused. The hosts that came back first stay the canaries. A restart fails a soaking host, and a soak that overruns by half an hour raises `rollout_stuck`.
A soaking host is told so in its orders, and then writes to and reads from each drive once a second.

## Test

The tests of `rollout::machine` in `tidewater-policy`, and the stories of the check and the drive. The older test of a dead host that only counts now has no canary, since its host was one.

## Cost

An operator who restarts an agent during its soak fails that host. A restart that falls into a change of leader is not seen.
