# A registry that went back undid revocations on every agent

Date: 2027-01-05. Finding: security 11. Status: fixed. Found by the review of 7da652d4.

## How it showed

A guest's certificate was revoked, and the controller's machine then came back from a snapshot. Within seconds that certificate read the disk again, and no alert said so.

## Cause

An agent replaced its stored revocations with those in each new set of orders.

## Fix

An agent keeps every revocation that its orders do not include, and reports one of those. The leader raises `revocation_lost` for as long as the registry lacks it. The registry does not take a
revocation back from a host, because any host could then revoke anyone. So the controllers' own API accepts the certificate until an operator has revoked it again.

## Test

`security::revocation::agents_keep_a_revocation_that_the_registry_has_lost_and_an_alert_says_so` in `lab/acceptance`, and `lab/defects/security/restore_undoes_revocations.py`.

## Cost

A report has the new field `lost_revocation`, and there is a new kind of alert. Restoring the registry no longer undoes a mistaken revocation, so its holder needs a new certificate.

## Attempts to break it

A revocation only ever grows in the registry, and orders carry all of them, so a registry that has lost nothing raises no alert. The controllers' own API remained open to the certificate until it was revoked again, which was [review 31](review-31-controllers-forget-a-revocation.md).
