# Requests whose parameters were ignored, or that got another request's answer

Date: 2027-01-08. Findings 14 and 15. Status: fixed.

## How it showed

`POST /v1/evacuations?dry_run=true` emptied a host. A request that reused the idempotency key of another got status 200, and was not carried out.

## Cause

A handler sees only what it extracts. Bodies refused unknown fields, but nothing looked at a query, or at a body that was sent to a call which takes none. Results were stored under the key alone.

## Fix

The gate refuses any parameter or body that the call's own OpenAPI description lacks (`controller/http/parameters.rs`). `deny_unknown_fields` on each query's type would not have done:
several handlers extract two types from one query, and most extract none. The daemons' calls are exempt, because a newer daemon may send what an older controller can do without.

A stored result has a digest of the caller, the method, the path, the query and the body, and a request with another digest is refused.
The first idea was to store each result under a hash of the key and the request, which needs no new field. But a retry that straddled the upgrade would then have missed its first try, and been carried out twice.

## Test

`requests.rs` in the controller's tests tries every call of the description.

## Remainder

A cluster at version 9 stores no digest, so a reused key is noticed only for results from after `upgrade finish`. An answer that is a refusal of a first try is not stored, as before, so its key stays free.
