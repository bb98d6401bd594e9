# An accepted loss hung on a full standby

**Found by** a model, testing moves and failovers.

**How it showed.** `failover --accept-loss` printed nothing and never ended, because the standby had no room to apply its log.

**Cause.** The standby was given the disk first, and then tried without end. The failover had a reason only for a hung drive or a lost owner.

**Fix.** [The examination](accepted-loss-serves-a-half-applied-catch-up.md) fails, so the disk is refused with that error, and stays where it is. For the general case, a failover is blocked by any fault of a new owner that lasts five seconds, and after a minute it says what it waits for in any case. The command then lists what it has done, and exits 3.

**Test.** `a_standby_that_cannot_apply_its_log_is_not_started` and `a_failover_says_why_a_new_owner_does_not_serve`.

**Cost.** A failover that is only slow exits 3 after a minute, and goes on.
