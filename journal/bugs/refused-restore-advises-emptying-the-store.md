# A refused restore advised emptying the store

Date: 2027-01-09. Found by: tracing a failure of torture. Status: fixed.

## How it showed

With an operator's certificate, `registry restore` said "Empty the store, and restore again". It had written nothing, and the store may have held a live registry, which that advice destroys.

## Cause

The first request, which finds out whether the store is empty, shared its error with the later writes.

## Fix

That request has its own error, which says that nothing has been restored, and which certificate etcd admits.

## Test

`a_restore_into_etcd_needs_a_controllers_certificate_and_advises_no_harm_without`

## Cost

None.
