# A handoff stranded the guest on its own source

**Found by** independent testing of faults of hosts.

**How it showed.** DNS failed during a move. The open stream carried the handoff, and the guest on the source could not connect to its disk.

**Cause.** The source heeded its own probe only if that failed as with a small MTU. It left any other failure for the handoff to find, but that uses the old stream.

**Fix.** After any failed probe, once the stream has shown that the destination is alive, the source must open a new connection before it goes on. A dead destination is thus still reported as such. A destination on a loopback address is not probed.

**Test.** The story `audit/reports/handoff_strands_the_sources_guest_while_dns_is_down.py`.

**Cost.** After a failed probe, a handoff waits until the source has opened a new connection.
