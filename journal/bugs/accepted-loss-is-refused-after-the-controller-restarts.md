# No loss could be accepted after a cold start

**Found by** a model, testing moves and failovers.

**How it showed.** A host and the only controller went down together. After the waiver that the refusal advised, `--accept-loss` was still refused, and so was `disk force-start`.

**Cause.** A waiver leaves the record provisional until its dead owner confirms it, and such a record was refused.

**Fix.** A provisional record is accepted, as it is for a sync standby, unless some other copy says that it owns the disk. The start skips the epochs that the registry may have forgotten, like any forced start in doubt.

**Test.** `a_loss_is_accepted_after_a_cold_start_and_a_waiver`, and the random walks of `roll_call_model` that accept losses.

**Cost.** None.
