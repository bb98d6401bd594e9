# A plain client went on writing after a revert

Date: 2027-01-10. Found by reading. Status: fixed.

**How it showed.** A tool wrote through another agent, which was then paused. The owner restarted, so nobody counted that tool any more, and the disk was reverted.
When the agent ran again it found the tool a new route, and the tool wrote from its outdated cache. A tool that connected between the controller's count and the order could do the same.

**Cause.** A revert fences attachments, and a plain export has none.

A model that tested clients then showed the same with QEMU, which reconnects by itself after one restart of an agent.

**Fix.** Each plain connection has [a number](plain-write-lands-after-a-guest-or-a-revert.md), which a revert outdates. It then gets errors. A first fix disconnected it instead, which only makes QEMU come back as a new client.
That fix called the client that reconnects a limit, since it sends the same bytes as a new one. But the revert can wait for it. The owner now [stores who has written](../plain-writers.md#a-stored-writer), and a revert is refused until that client has closed its connections.
One that is ordered in the same moment is called off. If the client has gone unseen, an operator says so by attaching the disk.

**Test.** Both cases of `plain_client_outlasts_a_revert.py`, which used to expect that the revert goes through, and the model in `ownership/tests/plain_writer.rs`.

**Cost.** A revert takes one more command after a writer was lost with its agent, or after a QEMU on TCP was killed. A client that has only read, loses its connection and reconnects after a revert is still not noticed.
