# etcd's reason for a refusal was lost

Date: 2027-01-08. Status: fixed.

## How it showed

With a full etcd, a controller that had just started said only that it could not reach a leader, or had fallen behind the registry.

## Cause

The reason was lost in four ways.

- The request that etcd refused was often not the operator's, but the election's or the one that names the run. Those logged it at the level `debug`.
- A request that went to several members reported the last failure, which could be that of a member that is merely down.
- A client's certificate is refused only after the handshake of TLS 1.3, and HTTP/2 may report that as a closed connection.
- A request that was too large even for gRPC counted as one whose outcome is unknown, and was sent again for 5 s.

## Fix

Each member's last refusal is kept for ten seconds, at the two places that every response and every byte pass through. Every error of the registry, and each of the controller's that follows from one, appends those that it does not have already.
Passing the error along each path was the alternative, but the election and the polls have no caller to pass it to.

## Test

`a_refusal_gives_etcds_reason_although_another_address_is_dead` and `mutual_tls_lets_in_only_a_client_with_a_certificate` in `crates/registry/tests/stores/etcd.rs`, and `etcd::a_controller_that_starts_on_a_full_etcd_says_why_it_cannot_serve` in the controller's API tests.
