# A forced start repeated an old revert

**Found by** a model, testing moves and failovers.

**How it showed.** The last copy had every flushed write. The forced start that its alert advised wrote a snapshot over all of them.

**Cause.** A copy whose position was below a revert's end was taken to lack that revert. But a position is only a lower bound, and a former owner that has lost power claims no more than the start of its epoch.

**Fix.** No copy repeats a revert. Such a disk is *torn*, and its revert is halted: guests are kept out, the disk is listed as unserved, `copy_error` fires, and the command exits 3. The operator reverts it again, or takes it as it is with `--abandon`. [The design](../reverts.md#torn-disks) has the options.

**Test.** `revert_model.rs`, in which the standby may understate its position, and `a_revert_that_is_repeated_unasked_is_caught`. Two tests in `backups/reverts.rs` of the acceptance suite replace the one that demanded the repetition.

**Cost.** A disk whose standby has really missed a revert now waits for one more command.
