# A host that died in a paused rollout raised no alert

**Found by** independent testing of what an operator is told.

**How it showed.** A host had been ready, and no worker had taken it. It died in a pause, was called down for its patch, and raised nothing.

**Cause.** Any host that had ever been ready was taken to be in an orchestrator's hands, even with `--exec` and for any length of time.

**Fix.** `Stored::explains_silence` decides that for both the rollout and the alerts. With `--exec` only a host that was taken counts. Without it, an orchestrator need not say that it has begun, so a death within `--host-timeout` of becoming ready still looks like a patch, and ends in `patch_failed`.

**Test.** `a_host_that_no_worker_has_taken_is_not_down_for_its_patch`, and the story `rollouts/dead_host_of_a_paused_rollout_raises_no_alert.py`.

**Cost.** With `--exec`, a ready host that is taken down before a worker has it raises an alert.
