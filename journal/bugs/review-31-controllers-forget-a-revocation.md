# The controllers accepted a revoked certificate after the registry had gone back

Date: 2027-01-05. Finding: review 31. Status: fixed. Found in an attempt to break the fix of security 11.

## How it showed

An operator's certificate was revoked, and the controller's machine came back from a snapshot. That certificate then deleted a disk.

## Cause

The agents kept the revocation, but the registry could not take it back from them, because any host could then have revoked anyone.

## Fix

Orders carry a keyed hash with each revocation. A registry takes back any revocation that has its own hash, before it applies that report. After a cold start, an operator's change or backup waits until
every host has said that it has none to give back, or for 5 s.

That wait has a bound, because a cluster whose hosts are down must still be operated. One host that knows of the revocation is enough. If none is heard in that time, nothing that the controllers can reach
knows of it. `revocation_lost` remains for a revocation that cannot be proved, as when the registry has started empty.

## Test

`security::revocation::a_registry_that_has_lost_a_revocation_takes_it_back_before_it_makes_any_change` in `lab/acceptance`, and `lab/defects/security/rollback_lets_a_revoked_operator_back_in.py`.
The test of `revocation_lost` now removes the proofs from the hosts' files first, since the alert no longer fires otherwise. It checks all that it did. Each was seen to fail without the fix.

## Cost

Under TLS, the first changes after a restart of the registry or an election wait for about a second, or for 5 s if a host is down. Revocations in orders have the new field `proof`, and reports have `orders_generation`.
