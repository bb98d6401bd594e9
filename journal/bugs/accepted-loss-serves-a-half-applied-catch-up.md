# An accepted loss served a half-applied catch-up

**Found by** a model, testing moves and failovers.

**How it showed.** The owner died while its standby applied a catch-up, and 16 KiB of the standby's log was damaged. `failover --accept-loss` exited 0, and served a mixture that the disk had never held.

**Cause.** A standby reports a point once that is in its log. It read the log only after it had been given the disk, dropped the point, and served all the same.

**Fix.** The leader has the standby examined first, for `disk force-start` too, and a standby whose owner is silent applies its log for an examination. As a second guard, a replica that has been given a disk applies its log before it claims that, and is quarantined if its point is gone. [The design](../one-decision.md) has the options.

**Test.** `a_standby_that_cannot_apply_its_log_is_not_started`, and `a_standby_whose_log_is_damaged_is_not_started`.

**Cost.** One more round of reports. The log is applied before the disk changes hands, and not after. If that takes over a minute, the command is refused, and can be repeated.
