# A move to a lagging standby froze its guest

Date: 2027-01-10. Found by a model, testing moves. Status: fixed.

**How it showed.** One write of 4 KiB took 13 to 26 s, until the whole backlog had arrived. Lowering a mirroring move's limit a hundredfold did the same for 17 s.

**Cause.** The limit was what had arrived plus the window, however far beyond that the guest already was when the window first applied, or shrank.

**Fix.** The planner remembers the lead at which the guest was last within its window, or was first held to it. From there the guest may write one byte for every two that arrive. Three other places had that rule, and all four now share `Lead`.

**Test and cost.** `a_guest_that_is_far_beyond_its_window_may_write_one_byte_for_every_two_that_arrive`. In the stories, on a busy machine, the longest write fell to 0.04 s and to 1.8 s. The second is probably the time of frames that were sized for the old limit, and is still over the aim of 1 s. A guest that writes all it may makes its backlog take twice as long.
