# A handoff stranded the guest on its own source

**Found by** independent testing of faults of hosts.

**How it showed.** DNS failed during a move. The open stream carried the handoff, and the guest on the source could not connect to its disk.

**Cause.** The source heeded its own probe only if that failed as with a small MTU. It left any other failure for the handoff to find, but that uses the old stream.

**The first fix** opened a new connection after a failed probe, and probed no destination on a loopback address. That left a second case, since a certificate expires on any address.
A third was a guest on another host whose own certificate had expired. The source could not ask that host, and concluded that it could not reach the source either. But its old session still worked.

**Fix.** An open connection is evidence of nothing. The source probes once for its own guest, whatever the address, after the stream has shown that the destination is alive. A dead destination is thus still reported as such.
A host that has a session and cannot be asked stops the handoff. If it is only silent, it stops a move while the leader still hears it, and never a promotion, which may be meant to escape just that.

**Test.** The stories `handoff_strands_the_sources_guest_while_dns_is_down.py` and `handoff_strands_a_guest_after_a_certificate_expired.py`.

**Cost.** A handoff with a guest on its source opens one connection between its preparation and its pause. A certificate that expires in the milliseconds after that probe still strands the guest until it is renewed.
