# A dead agent's late write fenced the VM that had really migrated

Date: 2027-01-05. Finding: history 8. Status: fixed. Found by the review of 7da652d4.

## How it showed

The source's agent died with one forwarded write on the network. The write arrived after the migrated VM had read, and that VM was fenced as a second boot.

## Cause

Any write of the old attachment marked a newcomer that had read, even if its sender had died.

## Fix

While a newcomer has read, each forwarded write first waits for the probe that shows its sender to be alive. A write that fails the probe is dropped. It was never acknowledged, and the migrated guest sends it again.

## Test

`a_late_write_of_the_sources_dead_agent_does_not_fence_the_vm_that_has_migrated` in `second_boots.rs`.

## Cost

Every forwarded write takes the gate's lock once more. A migrated guest's first forwarded write waits about 2 ms and a round trip longer.

## Attempts to break it

The change was read again, and the story was rerun. Nothing was found.
