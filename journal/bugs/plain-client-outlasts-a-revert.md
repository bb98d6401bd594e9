# A plain client went on writing after a revert

Date: 2027-01-10. Found by reading. Status: fixed.

**How it showed.** A tool wrote through another agent, which was then paused. The owner restarted, so nobody counted that tool any more, and the disk was reverted.
When the agent ran again it found the tool a new route, and the tool wrote from its outdated cache. A tool that connected between the controller's count and the order could do the same.

**Cause.** A revert fences attachments, and a plain export has none.

**Fix.** Each plain connection keeps the count of reverts at which it was opened, and is disconnected once the owner's is higher. The owner checks that at each request, and tells the count to an agent that opens a route.
So it needs no controller. Ending the write session would have needed no new message, but that takes a new epoch in the middle of a revert, whose end rests on its epoch.
The first fix took the count at the first request, and an independent test wrote through a connection that had been idle until then.

**Test.** `plain_client_outlasts_a_revert.py cut-off`. Its case `reconnects` [cannot be fixed](../limits.md#a-plain-client-that-reconnects-after-a-revert).
