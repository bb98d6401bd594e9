# The discard of a kept copy deleted the last holder of a snapshot

**Found by** a model, testing snapshots.

**How it showed.** `disk discard-copy` deleted a kept copy that alone held a snapshot, with no warning.

**Cause.** Only the discard of a stale copy asked whether it was the last holder.

**Fix.** Both ask `expect_not_last_holder`. Deleting the snapshot ends the refusal.

**Test.** `a_kept_copy_that_alone_holds_a_snapshot_is_not_discarded`.

**Cost.** None.
