# A backup with the base's name passed for the base

Date: 2027-01-10. Found by a model, testing archives. Status: fixed.

**How it showed.** The holder of a `backup` certificate replaced it, and the next point lacked flushed writes.

**Cause.** A push knew its base by name.

**Fix.** A point stores its backup's id, and a push reads everything unless the controller names that id as the base.

**Test and cost.** The story. Each disk's first push after the upgrade is a full one, since older points have no id.
