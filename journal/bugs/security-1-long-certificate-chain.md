# One TLS handshake from a stranger froze a daemon

Date: 2027-01-05. Finding: security 1. Status: fixed. Found by the review of 7da652d4.

## How it showed

A client with no certificate of the cluster sent a self-made one with 288 intermediates. An agent then answered nobody for 12 to 15 s, and its host was taken for down. Four such handshakes
stopped a controller.

## Cause

Every intermediate was passed to the search for a path to an authority. That search parses the whole list again in each of up to 200,000 steps, on the runtime's own thread, where no timeout can end it.

## Fix

A chain may have at most four intermediates, which have 64 orders. `Credentials` checks that before it searches, and its verifiers are now private. So the rule covers clients, servers, a guest's
forwarded proof and a certificate that is to be revoked. A `--tls` directory with a longer chain is refused as it is loaded.

## Test

`a_long_chain_is_refused_before_it_is_searched` in `crates/transport/tests/transport.rs`, and the two scripts `lab/defects/security/stranger_freezes_*.py`.

## Cost

An operator's own authority may be at most four intermediates deep. Six were possible before.

## Attempts to break it

Every place that builds a TLS configuration was read. The join service asks for no client certificate, so a stranger can send it no chain. The command `join` does search its server's chain without
this bound, which can only delay that one command.
