# A controller overlooks a member of etcd that was replaced at another address

Date: 2027-01-06. Finding: review 800. Status: fixed on 2027-01-08. Found by a tester of the fix of review 701, in session 4. It is older than that fix.

## How it showed

One of three members was removed, and a new one was added at another address. When a second member died, etcd still accepted writes, but every command exited 3 (P78). `registry_unhealthy` had gone on naming the removed address.

## Cause

A controller connects to the addresses that the members advertise only if it has fewer addresses than etcd has members. After a replacement it has as many, so it reaches only one of the two that are left.

Only the polls for the run used those addresses, too. Requests and the alert went on using the ones in `--store`, so replacing every member in turn would have stopped the controllers.

## Fix

`etcd/members.rs` holds one list for all three. It adds the address of each voting member that no given address leads to, and the alert leaves out an address that leads to no member any more.

Comparing the addresses, which was the first idea, would have been wrong behind a proxy. Two addresses would then lead to one member, a round would count whichever answered last, and the session would lose its kept connection.
So members are compared by their ids. Requests go to an added address only once the listed member has answered there, because a member that advertises `127.0.0.1` could otherwise send them to another cluster.

## Test

`a_client_finds_a_member_that_has_replaced_another` in `crates/registry/tests/stores/etcd.rs`.

## Cost

Each request copies a short list. A controller that restarts still needs one working address in `--store`.
