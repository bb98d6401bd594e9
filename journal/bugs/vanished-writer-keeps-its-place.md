# A writer that had vanished behind another agent kept its place for two minutes

Date: 2027-01-10. Found by a review. Status: fixed.

**How it showed.** An idle client's machine vanished while another agent forwarded for it. Writes from other addresses waited until TCP's keepalive gave up.

**Cause.** The owner has the kernel probe the writer's sockets once a rival comes, but it sees only the forwarding agent's.

**Fix.** The owner ends that agent's session, and its answer to the next one tells of the rival. That agent then has its own socket probed. Such a socket also gets its usual patience back a minute after the last rival, which it never did before.

**Test.** `plain_writer_changes.py vanishes`.

**Cost.** While a rival waits, a forwarded writer gets a new session every 30 s.
