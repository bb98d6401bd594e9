# Data that was damaged between two agents was stored and served

**Found by** independent testing of the clients, with a proxy that flips one bit.

**How it showed.** Under `--insecure`, a forwarded write was stored damaged, or landed on another block. A read returned wrong bytes, and `disk create --from` made a different disk. Nothing failed.

**Cause.** A move's frames have checksums. Forwarding, templates, rebuilds and taking writes back from a standby all speak bare NBD, which has none.

**Fix.** The handshake between agents puts every connection that carries NBD into records with checksums, unless it has TLS. A damaged record ends the connection before any of its bytes is used, and the callers already try again. A new kind of request does not compile until it says what it carries.
A checksum in each NBD message would have saved a copy, but needs changes in the server and in the client, and a reply is used before it is whole.

**Cost.** One more copy and a CRC-32C of the data at each end, and 12 bytes for each record, only under `--insecure`. It was not timed. It needs protocol 11 at both ends, so a connection with an older agent is still unchecked.

**Tests.** Those in `transport/plain.rs`, and the story, which the suite plays.
