# A new disk went on being filled from a host that had been revoked

Date: 2027-01-05. Finding: suspicions 9. Status: fixed. Found by the review of 7da652d4.

## How it showed

A template's owner was revoked during a fill. The new disk's host took another 46 MiB from it, with bytes that were planted afterwards, and `disk create` exited 0.

## Cause

Each user of a connection had to watch for a revocation itself. The borrower of a template did not, and nor did either end of the exchange that prepares a backup on a standby.

## Fix

A `Connection` checks before each read and write whether its peer has been revoked, and fails if so. No caller can forget that. Those that must also end while they are idle still wait for the revocation.

## Test

`nothing_more_is_read_from_a_revoked_peer_or_written_to_it_at_either_end` in `crates/transport/tests/transport.rs`, and `lab/defects/security/template_is_read_from_revoked_host.py`.

## Cost

One atomic load for each read and write under TLS.

## Attempts to break it

The code was read again, and no hole was found. The test fails without the fix.
