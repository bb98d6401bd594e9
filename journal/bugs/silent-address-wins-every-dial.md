# An address that accepted and said nothing won every dial

**Found by** the fix of [an earlier bug](finding-8-one-deadline-for-all-addresses.md), which left it.

**How it showed.** A command never reached a controller, and a move never reached its destination, although the second address of each worked.

**Cause.** Only TCP's handshakes raced.

**Fix.** Between agents, the race now includes TLS and the exchange of versions. The resolver of the HTTP client races a handshake of TLS, or a request for `/healthz`. A name with one address pays nothing. The NBD source of an import still races only TCP.

**Test.** The story `hosts/silent_address_wins_every_dial.py`, also with `peer`.

**Cost.** A name with several addresses may cost a handshake with each. One with a single address costs nothing.
