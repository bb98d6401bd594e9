# The stored plain writer had five gaps

Date: 2027-01-10. Found by two models, testing upgrades and [that change](../plain-writers.md#a-stored-writer). Status: fixed.

**A standby that was seeded again lacked the note.** After its promotion, the disk was reverted under a client that had written. The owner remembered whom it had told by the copy's id, which outlasts the copy's files. It now tells a replica again whenever a stream begins.

**A paused client lost the disk to a rival.** While a rival waited, the writer's socket had a user timeout of 5 s. Linux applies that to a closed window too, so a client that did not read a large reply was reset, although its machine answered every probe.
The agent now reads the socket's state itself, and ends the connection only if probes or data have been ignored for 5 s.

**A writer that had reconnected was passed before its next write.** Only a write gave a connection a seat. So after an agent's restart a rival landed, and the first client read its data and wrote on.
A new connection from the absent writer's address now takes that writer's place at once, if its client is of a kind that reconnects by itself. It may be only a tool that looks, so it does not count as the lost one's return until it writes.

**A crash barred the only writer.** The stored note still listed its predecessor, who had left. A connection that had written and was missing from the note took that one for a later rival. It now does so only if this owner has seen the rival, and otherwise waits 5 s for it. A note that the previous release had left alone did the same.

**A writer from before `upgrade finish` did not keep a revert back.** A forwarded connection has no number until then, and its goodbye can be lost, so it was left out on purpose. That took missing evidence for a no, and it now counts.
One that has written only under the previous release is still unknown. Refusing the revert of every older disk until it has been attached would close that, and was not tried.

**Test.** The stories, and `a_writer_that_reconnects_keeps_its_place_and_only_its_write_lets_a_revert_follow`.

**Cost and remainder.** One more handshake for each stream. A reader at a lost writer's address keeps other addresses waiting while it is connected. A program that reconnects by hand with plain libnbd is a new client, which has no place until it writes. So is a client that reconnects only after a rival has taken the disk.
